"""The mark for a known issue hides only the failure that it names."""

import unittest

from .known_issue import known_issue


class Mark(unittest.TestCase):
    def outcome(self, body):
        known_issue("3 were lost")(body)(self)

    def test_the_stated_failure_passes(self):
        self.outcome(lambda it: it.fail("of 10 records, 3 were lost"))

    def test_another_failure_fails(self):
        self.assertRaisesRegex(AssertionError, "no leader", self.outcome, lambda it: it.fail("no leader"))

    def test_a_test_that_has_begun_to_pass_fails(self):
        self.assertRaisesRegex(AssertionError, "no longer shows", self.outcome, lambda it: None)
