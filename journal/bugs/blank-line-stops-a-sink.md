# A blank line in a file became a record

Fixed. A review that followed the manual as a new user found it. The case is [`blank-line-stops-a-sink`](../../tests/cases/blank-line-stops-a-sink).

`stream write` stored an empty record for each blank line, at which a sink stops. On a compacted stream it refused the rest of the file. It now skips lines that have only white space, unless `--key` and `--tombstones` make an empty one a deletion.
