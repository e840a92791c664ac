"""The job of test_jobs.py, with its faults and its upgrade, while it is rescaled again and again and its workers have next to no memory."""

import random
import time

from .operators import NO_SUCH_SIZE
from .test_jobs import Medley


class Rescaled(Medley):
    worker_options = ("--memory", "1MiB")

    def meanwhile(self, wanted):
        chance, made = random.Random(3), 0
        while wanted():
            time.sleep(chance.uniform(2, 6))
            tasks = chance.randint(8, 48)
            made += self.cluster.insist("job", "rescale", "medley", "--tasks", tasks, "--wait", "60s", unless=NO_SUCH_SIZE).returncode == 0
        print(f"{made} rescales", end=" ", flush=True)
        self.assertGreater(made, 3)

    def test_every_operator_is_exact_through_rescales(self):
        self.play(3, "--tasks", 16, "--max-tasks", 48)
