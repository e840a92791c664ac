"""One node's folder with some files from a backup of an earlier life. Its names are the same, and every checksum is good. TAGLINE names the program."""

import random
import shutil
import time

from .test_avalanches import Billing


class Backups(Billing):
    def restore(self, pattern):
        self.start(up=["--disk-quota", "256MiB"])  # for small files
        self.cluster.insist("stream", "create", "t", "--partitions", 2)
        folder, backup, chance, count = self.cluster.folder / "node-2", self.cluster.folder.with_name("backup"), random.Random(1), 0
        for turn in range(8):
            for partition in range(2):
                self.send("t", ({"n": n, "x": chance.randbytes(2000).hex()} for n in range(count, count + 2000)), partition)
            count += 2000
            time.sleep(1)
            if turn == 4:
                with self.cluster.dead("node-2"):
                    folder.rename(backup)
                self.cluster.heal()
        with self.cluster.dead("node-2"):
            restored = list(backup.glob(pattern))
            self.assertTrue(any((folder / path.name).exists() for path in restored), "no old file has a namesake")
            for path in restored:
                shutil.copy(path, folder)
        self.cluster.heal()
        self.cluster.insist("wait")  # so that it leads again
        for partition in range(2):
            read = self.cluster.insist("stream", "read", "t", "--partition", partition).stdout.splitlines()
            self.assertEqual(len(read), count)
            self.assertTrue(all(line.startswith(f'{{"n": {n},') for n, line in enumerate(read)))

    def test_old_manifests_do_not_vouch_for_new_files(self):
        self.restore("*.manifest")

    def test_new_manifests_do_not_vouch_for_old_tables(self):
        self.restore("*.table")

    def test_new_manifests_do_not_vouch_for_old_segments(self):
        self.restore("*.segment")
