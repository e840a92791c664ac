# Every account on a node's machine could read a sink's password

Fixed. A review that followed the manual as a new user found it. The case is [`every-local-user-can-read-a-sinks-password`](../../tests/cases/every-local-user-can-read-a-sinks-password).

A node closed its directory only in a secured cluster. It now always does. If the directory is another account's, as a mounted volume can be, an open cluster's node warns and runs, so that an upgrade does not stop it.
