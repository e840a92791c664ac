//! Recoveries that lose steps of a move.

use super::*;
use crate::recovery::{Hop, KnownMoves, LostMoves, PlanId, Recovery, Survivor};
use crate::{DiskId, LogEnd, OffsetGaps};

/// A shard has format 0 until it is first raised.
const FORMATS: [u32; 2] = [0, 21];
const SHARDS: [ShardId; 3] = [HERE, ShardId(2), ShardId(3)];

pub(in crate::shard) fn lossy_recovery(shard: ShardId) -> Recovery {
    let (disk, end) = (DiskId::drawn(1), LogEnd::default());
    Recovery {
        shard,
        plan: "1".parse::<PlanId>().unwrap(),
        at_ms: 1_800_000_000_000,
        term: 1000,
        source: Survivor { node: NodeId(1), disk, incarnation: 1, end },
        others: Vec::new(),
        lost: Vec::new(),
        accepts_loss: true,
    }
}

/// Three shards, each with every state that it has been in, and how many slices it had then.
struct Cluster {
    shards: [Shard; 3],
    pasts: [Vec<(Vec<u8>, usize)>; 3],
    /// What each seal has returned, and for which shard. A mover may offer it at any later time.
    sealed: Vec<(ShardId, Box<MovedState>)>,
    /// The moves that the catalog has kept.
    listed: Vec<Hop>,
}

impl Cluster {
    /// A tag and its writer go through all three shards, and the tag is written twice on each.
    fn after_two_moves(format: u32) -> Self {
        let mut shards =
            SHARDS.map(|id| Shard { state: ShardState::new(id, &[NodeId(1)]), ..Shard::new() });
        shards.iter_mut().for_each(|it| it.state.format = format);
        let pasts = shards.each_ref().map(|it| vec![(crate::format::encode(&it.state), 0)]);
        let mut cluster = Self { shards, pasts, sealed: Vec::new(), listed: Vec::new() };
        for (number, to) in (0..).zip(SHARDS) {
            if to != HERE {
                let from = ShardId(to.0 - 1);
                cluster.relocate(Move {
                    number,
                    from,
                    to,
                    writers: vec![WRITER],
                    tags: vec![LOCAL],
                });
            }
            (0..2).for_each(|_| assert!(cluster.publish(to)));
        }
        cluster
    }

    fn run(&mut self, shard: ShardId, command: Command<&[u8]>) -> Result<Answer, Refusal> {
        let nth = usize::from(shard.0 - 1);
        let outcome = self.shards[nth].run(command);
        let Shard { state, stored } = &self.shards[nth];
        self.pasts[nth].push((crate::format::encode(state), stored.len()));
        outcome
    }

    fn publish(&mut self, shard: ShardId) -> bool {
        let outcome =
            self.run(shard, Command::Publish(vec![PublishItem::new(LOCAL, 3, None, b"x")]));
        matches!(outcome, Ok(Answer::Published(fates)) if fates[0].is_ok())
    }

    fn relocate(&mut self, what: Move) {
        let (from, to) = (what.from, what.to);
        let expected = self.run(to, Command::Expect(what.clone())).unwrap();
        let Ok(Answer::Sealed(mut sealed)) = self.run(from, Command::Seal(what)) else {
            panic!("not sealed")
        };
        if let Answer::Reached(recovered_at) = expected {
            sealed.recovered_at = recovered_at;
        }
        self.sealed.push((to, sealed.clone()));
        self.run(to, Command::Adopt(sealed)).unwrap();
    }

    fn known_moves(&self) -> KnownMoves {
        let mut moves = KnownMoves::default();
        moves.extend(self.listed.iter().copied());
        for (home, Shard { state, .. }) in SHARDS.into_iter().zip(&self.shards) {
            moves.extend(state.hops());
            state
                .compacted_arrivals()
                .for_each(|(tag, it)| moves.note_compacted(tag, home, it.offsets.end, it.through));
        }
        moves
    }

    /// Recovers each shard from the state that it had after so many commands.
    fn recover(&mut self, kept: [usize; 3]) {
        for (nth, shard) in self.shards.iter_mut().enumerate() {
            let (state, slices) = &self.pasts[nth][kept[nth]];
            shard.state = ShardState::decode(state, SHARDS[nth]).unwrap();
            shard.stored.truncate(*slices);
        }
        let moves = self.known_moves();
        for (shard, Shard { state, .. }) in SHARDS.into_iter().zip(&mut self.shards) {
            let (departures, lossy_shards) = (moves.departures(shard), SHARDS.to_vec());
            state.recover(
                lossy_recovery(shard),
                LostMoves { departures, lossy_shards, guests: Vec::new() },
                &[],
            );
        }
    }
}

#[test]
fn whatever_each_shard_loses_a_tag_has_one_home_and_readers_are_led_to_all_that_is_left() {
    FORMATS.into_iter().for_each(|format| check_every_loss(format, |_| {}));
}

#[test]
fn so_they_are_if_only_the_catalog_remembers_that_it_has_passed_through_a_shard() {
    check_every_loss(21, |cluster| {
        let hops = cluster.known_moves().trails().flatten().collect::<Vec<_>>();
        cluster.listed = hops.iter().map(|it| Hop::new(it.item, it.from, it.to)).collect();
    });
}

fn check_every_loss(format: u32, prepare: fn(&mut Cluster)) {
    let [first, second, third] = Cluster::after_two_moves(format).pasts.map(|it| it.len());
    for choice in 0..first * second * third {
        let kept = [choice % first, choice / first % second, choice / first / second];
        let mut cluster = Cluster::after_two_moves(format);
        prepare(&mut cluster);
        cluster.recover(kept);
        for (to, sealed) in cluster.sealed.clone() {
            let outcome = cluster.run(to, Command::Adopt(sealed));
            let due = if format >= 21 { Err(Refusal::GivenUp) } else { Ok(Answer::Done) };
            assert_eq!(outcome, due, "{kept:?}");
        }
        let homes = SHARDS.into_iter().filter(|&shard| cluster.publish(shard)).count();
        assert!(homes <= 1, "{kept:?}: {homes} shards take the tag's records");
        cluster.known_moves().unfinished(9).into_iter().for_each(|it| cluster.relocate(it));
        assert_eq!(cluster.known_moves().unfinished(9), [], "{kept:?}");
        let homes = Vec::from_iter(SHARDS.into_iter().filter(|&shard| cluster.publish(shard)));
        assert_eq!(homes.len(), 1, "{kept:?}");
        let fence = Command::Fence { writer: WRITER, claim: 1, token: 1 };
        assert!(cluster.run(homes[0], fence).is_ok(), "{kept:?}: the writer is elsewhere");

        let (mut next, mut read, mut gaps) = (Some(HERE), Vec::new(), OffsetGaps::default());
        while let Some(id) = next {
            let Shard { state, stored } = &cluster.shards[usize::from(id.0 - 1)];
            assert!(state.is_sound(id));
            read.extend(stored.iter().map(|&(_, slice)| slice));
            gaps.merge(&state.tags.gaps(LOCAL, id));
            next = state.tags.moved(LOCAL).map(|it| it.to);
        }
        let stored: usize = cluster.shards.iter().map(|it| it.stored.len()).sum();
        assert_eq!(read.len(), stored, "{kept:?}");
        read.iter().fold(SliceMeta::default(), |last, &slice| {
            assert_eq!(gaps.skip(last.end_offset()), slice.offset, "{kept:?}");
            assert!(last.stamp < slice.stamp, "{kept:?}");
            slice
        });
    }
}

#[test]
fn offsets_that_a_later_home_has_survivors_for_become_no_gap() {
    for format in FORMATS {
        for (compacted_below, lost) in [(3, 9), (9, 3), (12, 0), (18, 0)] {
            let (mut cluster, home) = (Cluster::after_two_moves(format), SHARDS[2]);
            let tag = Tag::local(home, LOCAL.space(), 1000);
            cluster
                .run(home, Command::Publish(vec![PublishItem::new(tag, 1, None, b"x")]))
                .unwrap();
            let [last, through] =
                [tag, LOCAL].map(|it| cluster.shards[2].state.tags.last_stamp(it));
            let (offsets, tombstones_dropped_below) = (0..compacted_below, 0);
            let new = Some(crate::Survivors {
                tag,
                first: last,
                last,
                bytes: 1,
                through,
                offsets,
                tombstones_dropped_below,
            });
            let compact = crate::Compact { version: 0, tag: LOCAL, old: None, new };
            cluster.run(home, Command::Compact(compact.into())).unwrap();

            cluster.recover([0, 0, cluster.pasts[2].len() - 1]);
            let mut gaps = OffsetGaps::default();
            for (id, shard) in SHARDS.into_iter().zip(&cluster.shards) {
                gaps.merge(&shard.state.tags.gaps(LOCAL, id));
            }
            assert_eq!(
                (gaps.count(0..compacted_below), gaps.count(0..18)),
                (compacted_below, 18 - lost)
            );
            let trimmed = cluster.shards[0].state.tags.trimmed(LOCAL);
            assert!(
                Stamp::ZERO < trimmed && trimmed <= through,
                "no reader is sent to the survivors"
            );
        }
    }
}

#[test]
fn a_lost_move_is_made_again_although_its_writer_was_fenced_on_the_new_home_meanwhile() {
    for format in FORMATS {
        let (mut cluster, home) = (Cluster::after_two_moves(format), SHARDS[2]);
        cluster.recover([cluster.pasts[0].len() - 1, cluster.pasts[1].len() - 1, 0]);
        cluster.shards[2].state.format = 21;
        let fence = |claim, token| Command::Fence { writer: WRITER, claim, token };
        cluster.run(home, fence(5, 1)).unwrap();
        cluster.known_moves().unfinished(9).into_iter().for_each(|it| cluster.relocate(it));
        assert!(cluster.publish(home));
        assert_eq!(cluster.run(home, fence(4, 2)), Err(Refusal::StaleClaim(5)));
        cluster.run(home, fence(5, 3)).unwrap();
    }
}

#[test]
fn readers_go_by_the_copy_that_an_earlier_home_has_and_not_by_the_one_that_it_has_lost() {
    let cluster = Cluster::after_two_moves(21);
    let copy = |home, end| crate::Survivors {
        tag: Tag::local(home, LOCAL.space(), 1000),
        first: Stamp(end),
        last: Stamp(end),
        bytes: 1,
        through: Stamp(end),
        offsets: 0..end,
        tombstones_dropped_below: 0,
    };
    let chosen = |pointers: [_; 2]| {
        let [earlier, later] = [0, 1].map(|nth| crate::TagInfo {
            survivors: Some(Box::new(crate::Survivors::clone(&pointers[nth]))),
            ..cluster.shards[nth].state.tags.describe(LOCAL, SHARDS[nth])
        });
        *earlier.followed_by(later).survivors.unwrap()
    };
    assert_eq!(chosen([copy(HERE, 3), copy(HERE, 6)]), copy(HERE, 3));
    assert_eq!(chosen([copy(HERE, 3), copy(SHARDS[1], 6)]), copy(SHARDS[1], 6));
}

#[test]
fn slices_that_a_recovered_log_never_had_are_passed_over_and_are_no_loss() {
    let Cluster { shards: [.., Shard { mut state, .. }], .. } = Cluster::after_two_moves(21);
    let last = state.tags.last_stamp(LOCAL);
    state.give_up_unlogged(vec![(LOCAL, last, last.plus(9))], &Default::default());
    assert_eq!(state.losses.skip(LOCAL, last), last.plus(9));
    let infos = state.losses.annotate(vec![state.tags.describe(LOCAL, SHARDS[2])]);
    assert_eq!(infos[0].first_lost, None);
}

#[test]
fn what_a_lost_seal_returned_is_refused_although_another_mover_has_repeated_the_first_step() {
    let (mut cluster, [_, from, to]) = (Cluster::after_two_moves(21), SHARDS);
    let (_, stale) = cluster.sealed.pop().unwrap();
    cluster.recover([cluster.pasts[0].len() - 1, cluster.pasts[1].len() - 2, 1]);
    let what = Move { number: 2, from, to, writers: vec![WRITER], tags: vec![LOCAL] };
    cluster.run(to, Command::Expect(what.clone())).unwrap();
    assert_eq!(cluster.run(to, Command::Adopt(stale)), Err(Refusal::GivenUp));
    assert_eq!([from, to].map(|shard| cluster.publish(shard)), [true, false]);
    cluster.relocate(what);
    assert_eq!([from, to].map(|shard| cluster.publish(shard)), [false, true]);
}

#[test]
fn a_recovery_keeps_the_room_for_a_move_that_is_sealed() {
    let (mut cluster, [_, from, to]) = (Cluster::after_two_moves(21), SHARDS);
    cluster.recover([cluster.pasts[0].len() - 1, cluster.pasts[1].len() - 1, 1]);
    // Other moves take all the room for writers that is left.
    for (number, ids) in [(3, 1..100_000), (4, 100_000..100_001)] {
        let writers = ids.map(|id| WriterId(WRITER.0 + id)).collect();
        _ = cluster.run(to, Command::Expect(Move { number, from, to, writers, tags: Vec::new() }));
    }
    cluster.relocate(Move { number: 2, from, to, writers: vec![WRITER], tags: vec![LOCAL] });
    assert!(cluster.publish(to));
}

#[test]
fn a_new_home_that_is_not_recovered_adopts_nothing_that_a_lost_seal_returned() {
    for has_another_mover_begun in [false, true] {
        let (mut cluster, [_, from, to]) = (Cluster::after_two_moves(22), SHARDS);
        let (_, stale) = cluster.sealed.pop().unwrap();
        // The mover has frozen with its handover, so the new home has only had the first step.
        let unrecovered = ShardState::decode(&cluster.pasts[2][1].0, to).unwrap();
        cluster.recover([cluster.pasts[0].len() - 1, cluster.pasts[1].len() - 2, 1]);
        cluster.shards[2].state = unrecovered;
        cluster.run(to, Command::DoubtSeals(vec![from])).unwrap();
        let what = Move { number: 2, from, to, writers: vec![WRITER], tags: vec![LOCAL] };
        if has_another_mover_begun {
            cluster.run(to, Command::Expect(what.clone())).unwrap();
        }
        assert_eq!(cluster.run(to, Command::Adopt(stale)), Err(Refusal::GivenUp));
        assert_eq!([from, to].map(|shard| cluster.publish(shard)), [true, false]);
        cluster.relocate(what);
        assert_eq!([from, to].map(|shard| cluster.publish(shard)), [false, true]);
    }
}
