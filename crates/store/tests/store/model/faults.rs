//! Faults, and judging what a restart finds.

use super::*;

impl Run {
    pub(super) fn strike(&mut self) {
        match self.random.random_range(0..if self.flips_bits { 12 } else { 6 }) {
            0 => self.restart(),
            1 | 2 => self.disk.fail_after(self.random.random_range(0..30)),
            3 => self.disk.fail_next_sync(),
            4 => self.disk.set_capacity(self.disk.used_bytes() + self.random.random_range(0..9000)),
            5 => self.disk.set_capacity(1 << 40),
            _ => self.flips += u32::from(self.disk.flip_bit().is_some()),
        }
    }

    pub(super) fn restart(&mut self) {
        let floor = if self.flips > 0 { self.proven } else { self.store.synced() };
        let first = self.writes.partition_point(|it| it.0 <= floor) - 1;
        let mut possible: Vec<Written> = self.writes.drain(..).skip(first).map(|it| it.1).collect();
        (self.jobs, self.done, self.asked, self.damaged) = Default::default();
        let (store, recovered) = loop {
            if self.random.random_ratio(1, 4) {
                self.disk.revive()
            } else {
                self.disk.crash()
            }
            if self.random.random_ratio(1, 4) {
                self.disk.fail_after(self.random.random_range(0..20));
            }
            self.openings += 1;
            match open(&self.disk, self.openings) {
                Ok((store, _)) if store.has_lost_track() => {
                    assert!(self.flips > 0, "a sound disk has lost track");
                    self.disk.wipe();
                    possible = vec![Written::default()];
                }
                Ok(opened) => break opened,
                Err(OpenError::Io { .. }) => self.disk.set_capacity(1 << 40),
                Err(OpenError::Damaged { .. }) if self.flips > 0 => {
                    self.disk.wipe();
                    possible = vec![Written::default()];
                }
                Err(error) => panic!("{error}"),
            }
        };
        (self.store, self.has_failed, self.proven) = (store, false, WriteSeq::default());
        self.replicas.clear();
        let mut found = Written { topology: recovered.topology, ..Written::default() };
        for (shard, log) in recovered.shards {
            let end = self.resume(shard, &log);
            found.shards.insert(shard, (log.ballot, end.max(log.lost_through.unwrap_or(end))));
        }
        // A shard that was removed and made anew may be found as it was before.
        let covers = |written: &Written| {
            let mut pairs = found.shards.values().zip(written.shards.values());
            found.shards.keys().eq(written.shards.keys())
                && pairs.all(|(a, b)| a.0 == b.0 && a.1 >= b.1)
        };
        let is_possible =
            possible.contains(&found) || self.flips > 0 && possible.iter().any(covers);
        assert!(is_possible, "recovered {found:?}, but had synced {:?}", possible[0]);
        self.writes.push((WriteSeq::default(), found));
    }

    pub(super) fn resume(&mut self, shard: ShardId, log: &RecoveredShard) -> LogEnd {
        assert!(
            log.lost_through.is_none() || self.flips > 0,
            "a loss was reported on a sound disk"
        );
        let history = &self.histories[shard.0 as usize];
        let mut end = log.checkpoint.as_ref().map_or_else(LogEnd::default, |it| it.end);
        let (applied, mut matched) = (end.index, end.index);
        assert!(log.checkpoint.as_ref().is_none_or(|it| *it == history.checkpoint_at(applied)));
        for entry in &log.entries {
            assert_eq!(history.proposed[&entry.term], (entry.clone(), end.term));
            end = LogEnd { term: entry.term, index: entry.index };
            matched +=
                u64::from(end.index <= history.end().index && history.end_at(end.index) == end);
        }
        let trims = BTreeMap::new();
        let (matched, is_catching_up) =
            (vec![(WriteSeq::default(), matched)], log.lost_through.is_some());
        self.replicas.insert(shard, Replica { end, matched, applied, is_catching_up, trims });
        end
    }
}
