"""Marks a test as showing a bug that is still open."""

import functools
import re


def known_issue(reason):
    """The test runs, and passes only if one of its assertions fails with a message in which the pattern `reason` is found.

    `unittest.expectedFailure` would accept any failure, also that of a cluster which never started.
    """

    def mark(test):
        @functools.wraps(test)
        def expecting_failure(self):
            try:
                test(self)
            except AssertionError as failure:
                if not re.search(reason, str(failure)):
                    raise
            else:
                self.fail("this known issue no longer shows: take off the mark, and its line in the README")

        return expecting_failure

    return mark
