# The example of daily pacing left out a late charge

Fixed in the example. A review that followed the manual as a new user found it. The case is [`pacing-leaves-out-a-delayed-charge`](../../tests/cases/pacing-leaves-out-a-delayed-charge), and `tests/sql/test_examples.py` has a late charge too.

A charge has its click's time, and may come days later. The example used windows with a delay of a minute, so it said 2,000 where 3,000 were charged. A longer delay is only another guess, and holds every row back.

It now groups by the local day, and corrects that day's row. So its output is a table with a key, and has no row for an hour without clicks.
