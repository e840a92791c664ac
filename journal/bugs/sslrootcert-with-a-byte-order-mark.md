# A sink refused a file of certificates that began with a byte order mark

**Found by** a review of the sink on 2027-01-09. `sink create` said that there was no certificate to trust.

**Cause.** The PEM reader passes over a first line that has anything before its dashes.

**Fix.** `sink create` removes every such mark from the file, since it may have been joined from several.

**Test.** `test_a_file_of_certificates_may_have_byte_order_marks`.
