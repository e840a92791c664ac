//! Judging the answers to reads and seeks.

use super::*;

impl Run {
    pub(super) fn check_read(&mut self, ticket: StoreReadId, result: Result<Page, ReadFailure>) {
        let Some((shard, Asked::Read { tags, through, max_bytes, is_trimmed }, is_removed)) =
            self.asked.remove(&ticket)
        else {
            panic!("{ticket:?} was not a read");
        };
        let page = match result {
            Ok(page) => page,
            Err(ReadFailure::Damaged) => return assert!(self.flips > 0 || is_removed),
            Err(ReadFailure::Trimmed(tag)) => {
                return assert!(tags.iter().any(|it| it.0 == tag && it.1 < self.highest_trim(tag)));
            }
        };
        assert!(!is_trimmed && page.through <= through);
        let history = &self.histories[shard.0 as usize];
        let expected =
            tags.iter().flat_map(|&(tag, after)| history.between(tag, after, page.through));
        let mut expected: Vec<Slice> = expected.collect();
        expected.sort_by_key(|slice| (slice.mark.stamp, slice.tag));
        let stamps = |all: &[Slice]| Vec::from_iter(all.iter().map(|it| it.mark.stamp.0));
        assert_eq!(stamps(&page.slices), stamps(&expected), "in a read of {tags:?}");
        assert!(page.slices == expected, "a read of {tags:?} through {} is wrong", page.through);
        let weight = |slices: &[Slice]| slices.iter().map(Slice::weight).sum::<usize>();
        let last = expected.last().map(|slice| slice.mark.stamp);
        let before_last = expected.partition_point(|slice| Some(slice.mark.stamp) < last);
        assert!(weight(&expected[..before_last]) <= max_bytes, "a page is too large");
        let is_full = last.is_some() && weight(&expected) >= max_bytes;
        assert!(page.through == through || is_full || self.flips > 0, "a page is too small");
    }

    pub(super) fn check_seek(
        &mut self,
        ticket: StoreReadId,
        result: Result<Option<SliceMeta>, ReadFailure>,
    ) {
        let Some((shard, Asked::Seek { tag, seek, through }, is_removed)) =
            self.asked.remove(&ticket)
        else {
            panic!("{ticket:?} was not a seek");
        };
        let Ok(found) = result else { return assert!(self.flips > 0 || is_removed) };
        let history = &self.histories[shard.0 as usize];
        if let Some(mark) = found {
            assert!(seek.is_met_by(&mark) && history.slices[&tag].iter().any(|it| it.mark == mark));
        }
        let before = found.map_or(through, |mark| mark.stamp.previous().min(through));
        let passed = history.between(tag, self.highest_trim(tag), before);
        assert!(
            !passed.iter().any(|it| seek.is_met_by(&it.mark)),
            "{seek:?} in {tag} went too far"
        );
    }
}
