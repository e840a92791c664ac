//! What replicas do to their store.

use super::*;

impl Run {
    pub(super) fn record(&mut self, change: impl FnOnce(&mut Written)) {
        let mut written = self.writes[self.writes.len() - 1].1.clone();
        change(&mut written);
        self.writes.push((self.store.written(), written));
    }

    pub(super) fn set_topology(&mut self) {
        let topology = Bytes::from(format!("{:?}", self.now));
        self.store.set_topology(topology.clone());
        self.record(|written| written.topology = Some(topology));
    }

    pub(super) fn act(&mut self, shard: ShardId) {
        let tag = self.histories[shard.0 as usize].tag(self.random.random_range(0..TAGS));
        let choice =
            if self.replicas.contains_key(&shard) { self.random.random_range(0..400) } else { 0 };
        match choice {
            0..8 => {
                let ballot = DurableRaftState {
                    term: self.random.random(),
                    vote: 2,
                    ..DurableRaftState::default()
                };
                self.store.set_ballot(shard, ballot);
                self.replicas.entry(shard).or_default();
                self.record(|written| written.shards.entry(shard).or_default().0 = ballot);
            }
            8 => {
                self.store.remove_shard(shard);
                assert_eq!(self.store.held_through(shard, tag), Stamp::ZERO);
                self.replicas.remove(&shard);
                self.damaged.retain(|it| it.0 != shard);
                self.asked.values_mut().for_each(|it| it.2 |= it.0 == shard);
                self.record(|written| written.shards.retain(|&it, _| it != shard));
            }
            9..13 => self.catch_up(shard),
            13..25 => self.import(shard, tag, false),
            25..35 => self.checkpoint(shard),
            35..60 => self.trim(shard, tag),
            60..160 => self.append(shard),
            160..260 => self.apply(shard),
            260..350 => self.read(shard),
            _ => self.seek(shard, tag),
        }
    }

    pub(super) fn note_end(&mut self, shard: ShardId, end: LogEnd, matched: u64) {
        let replica = self.replicas.get_mut(&shard).unwrap();
        replica.end = end;
        replica.matched.push((self.store.written(), matched));
        let lost =
            replica.is_catching_up.then(|| self.writes[self.writes.len() - 1].1.shards[&shard].1);
        self.record(|written| {
            written.shards.get_mut(&shard).unwrap().1 = end.max(lost.unwrap_or(end))
        });
        if lost.is_some_and(|lost| end >= lost) {
            self.store.forget_loss(shard);
            self.replicas.get_mut(&shard).unwrap().is_catching_up = false;
        }
    }

    pub(super) fn append(&mut self, shard: ShardId) {
        for _ in 0..self.random.random_range(1..4) {
            let (history, replica) =
                (&mut self.histories[shard.0 as usize], &self.replicas[&shard]);
            let mut matched = replica.matched.last().map_or(0, |it| it.1);
            let is_current = matched == history.end().index;
            let entry = if is_current && self.random.random_ratio(1, 6) {
                history.propose(replica.end, vec![0xAB; self.random.random_range(0..200)])
            } else {
                if is_current {
                    history.commit(&mut self.random);
                }
                matched += 1;
                history.committed[matched as usize - 1].entry.clone()
            };
            let end = LogEnd { term: entry.term, index: entry.index };
            // Keys are few, as a rule, but sometimes more than there are value logs.
            match self.random.random_range(0..40) {
                key @ 0..8 => self.store.append_to_value_log(shard, entry, key),
                key @ 8..20 => {
                    self.store.append_to_value_log(shard, entry, key % 2 * tagline_store::READ_ONCE)
                }
                _ => self.store.append(shard, vec![entry]),
            }
            self.note_end(shard, end, matched);
        }
    }

    pub(super) fn apply(&mut self, shard: ShardId) {
        let (history, replica) =
            (&self.histories[shard.0 as usize], self.replicas.get_mut(&shard).unwrap());
        // A leader does not wait for its disk.
        let mark = if self.random.random_ratio(1, 3) { WriteSeq::MAX } else { self.store.synced() };
        let due = replica.matched.iter().rfind(|it| it.0 <= mark).map_or(0, |it| it.1);
        while replica.applied < due && self.random.random_ratio(9, 10) {
            replica.applied += 1;
            for (within, slice) in &history.committed[replica.applied as usize - 1].slices {
                self.store.index(shard, replica.applied, slice.tag, [(within.clone(), slice.mark)]);
            }
        }
    }

    pub(super) fn checkpoint(&mut self, shard: ShardId) {
        if let Some(replica) = self.replicas.get(&shard).filter(|replica| replica.applied > 0) {
            self.store
                .checkpoint(shard, self.histories[shard.0 as usize].checkpoint_at(replica.applied));
        }
    }

    /// Copies on from about where the store says that it stops.
    pub(super) fn import(&mut self, shard: ShardId, tag: Tag, to_the_end: bool) {
        let held = self.store.held_through(shard, tag);
        let after = Stamp(held.0.saturating_sub(self.random.random_range(0..2) * 1000));
        let mut slices = self.histories[shard.0 as usize].between(tag, after, Stamp::MAX);
        slices.truncate(if to_the_end { usize::MAX } else { 5 });
        self.store.import(slices);
    }

    pub(super) fn catch_up(&mut self, shard: ShardId) {
        for _ in 0..self.random.random_range(1..10) {
            self.histories[shard.0 as usize].commit(&mut self.random);
        }
        for index in 0..TAGS {
            self.import(shard, self.histories[shard.0 as usize].tag(index), true);
        }
        let history = &self.histories[shard.0 as usize];
        let end = history.end();
        self.store.reset(shard, history.checkpoint_at(end.index));
        self.replicas.get_mut(&shard).unwrap().applied = end.index;
        self.note_end(shard, end, end.index);
    }

    pub(super) fn applied_stamp(&self, shard: ShardId) -> Stamp {
        self.histories[shard.0 as usize].stamp_at(self.replicas[&shard].applied)
    }

    pub(super) fn any_stamp(&mut self, shard: ShardId) -> Stamp {
        let top = self.applied_stamp(shard).0;
        let reach = if self.random.random() { top } else { top.min(2000) };
        Stamp(top - self.random.random_range(0..=reach))
    }

    /// Half the tags are never trimmed.
    pub(super) fn trim(&mut self, shard: ShardId, tag: Tag) {
        if tag.index().is_multiple_of(2) {
            let through = self.any_stamp(shard).max(self.highest_trim(tag));
            self.store.trim(shard, tag, through);
            self.trims.insert(tag, through);
            self.replicas.get_mut(&shard).unwrap().trims.insert(tag, through);
        }
    }

    pub(super) fn highest_trim(&self, tag: Tag) -> Stamp {
        self.trims.get(&tag).copied().unwrap_or_default()
    }

    pub(super) fn read(&mut self, shard: ShardId) {
        let mut tags = Vec::new();
        for index in (0..TAGS).rev() {
            let tag = self.histories[shard.0 as usize].tag(index);
            match self.random.random_range(0..8) {
                0 => tags.push((tag, self.any_stamp(shard))),
                1 | 2 => tags.push((tag, self.any_stamp(shard).max(self.highest_trim(tag)))),
                _ => {}
            }
        }
        let (through, max_bytes) = (self.any_stamp(shard), self.random.random_range(0..5000));
        let trims = &self.replicas[&shard].trims;
        let is_trimmed = tags.iter().any(|(tag, after)| Some(after) < trims.get(tag));
        let ticket = self.store.read(shard, tags.clone(), through, max_bytes);
        self.asked
            .insert(ticket, (shard, Asked::Read { tags, through, max_bytes, is_trimmed }, false));
    }

    pub(super) fn seek(&mut self, shard: ShardId, tag: Tag) {
        let stamp = self.any_stamp(shard);
        let near = self.histories[shard.0 as usize].between(tag, stamp, Stamp::MAX);
        let mark = near
            .first()
            .map_or(SliceMeta { offset: 1 << 40, ..SliceMeta::default() }, |it| it.mark);
        let seek = match self.random.random_range(0..5) {
            0 => Seek::Stamp(stamp),
            1 => Seek::Offset(mark.offset + 1),
            2 => Seek::Stamp(mark.stamp),
            3 => Seek::PeakMs(mark.peak_ms),
            _ => Seek::BytesBefore(mark.bytes_before),
        };
        let asked = Asked::Seek { tag, seek, through: self.applied_stamp(shard) };
        self.asked.insert(self.store.seek(shard, tag, seek), (shard, asked, false));
    }

    pub(super) fn mend(&mut self) {
        for (shard, tag, after, through) in std::mem::take(&mut self.damaged) {
            self.store.import(self.histories[shard.0 as usize].between(tag, after, through));
            self.store.mended(shard, tag, after, through);
        }
    }
}
