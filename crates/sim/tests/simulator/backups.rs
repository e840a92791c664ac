//! Backups of the raw log, one rule at a time. `simulate backup` takes them of a job, under faults.

use std::sync::Arc;

use tagline_backup::{
    Backup, BackupError, BackupOptions, BackupRun, Files, MemoryFiles, NewCluster, Restore,
    RestoreSource,
};
use tagline_log::{
    ClusterIdentity, Command, NodeId, Position, PublishItem, ReadSpec, ShardId, Stamp, Tag,
    WriterId, WriterSpec,
};
use tagline_metadata::{Catalog, Change, Edit};
use tagline_sim::{
    BackupClient, Bug, ClientId, RecordingClient, Shape, SharedHistory, Stop, World, ms,
};
use tagline_store::{MemoryDisk, StoreConfig};

use crate::full_disks::{bulk, pour};
use crate::harness::{HOME, NODES, ORDERS, Stage, Writer};

const NOTES: Tag = Tag::local(HOME, 102, 0);
/// It takes over a second for a hundred records.
const SLOW: BackupOptions =
    BackupOptions { max_bytes_per_second: 16 << 10, ..BackupClient::OPTIONS };

type Harm<'a> = Box<dyn Fn(&MemoryFiles) + 'a>;

impl Stage {
    /// One shard with so many orders, and their positions.
    pub fn with_orders(count: usize) -> (Self, Writer, Vec<Position>) {
        let mut stage = Self::group(3);
        let writer = stage.writer(HOME);
        let positions = stage.save_many(writer, ORDERS, count);
        (stage, writer, positions)
    }

    pub fn save_many(&mut self, writer: Writer, tag: Tag, count: usize) -> Vec<Position> {
        (0..count).map(|_| self.save(writer, tag)).collect()
    }

    fn order(&mut self, command: Command) {
        let user = self.user();
        self.client(user).call(HOME, command);
        self.wait_for("a command", |stage| stage.client(user).is_settled());
    }

    /// Returns once its cut is made.
    fn begin_slow_backup(&mut self, files: &MemoryFiles) -> ClientId<BackupClient> {
        let client = self.launch(|it, seed| BackupClient::new(it, seed, files, SLOW));
        self.wait_for("a cut", |stage| stage.client(client).progress().cuts > 0);
        client
    }

    fn await_backup(&mut self, client: ClientId<BackupClient>) -> Result<Backup, BackupError> {
        self.wait_for("a backup", |stage| stage.client(client).outcome.is_some());
        self.run_for(ms(50));
        self.client(client).outcome.take().unwrap()
    }

    /// The backup, and how much was copied for it.
    fn back_up(&mut self, files: &MemoryFiles) -> Result<(Backup, u64), BackupError> {
        let client =
            self.launch(|it, seed| BackupClient::new(it, seed, files, BackupClient::OPTIONS));
        let (outcome, progress) = (self.await_backup(client), self.client(client).progress());
        self.kill(client);
        outcome.map(|backup| (backup, progress.copied_bytes))
    }

    fn retained(&mut self, tag: Tag) -> Vec<Position> {
        let read = self.read(ReadSpec::new([tag]));
        self.run_for(ms(300));
        self.seen(read)
    }
}

fn open(files: &MemoryFiles) -> Result<Backup, BackupError> {
    Backup::open(Arc::new(files.clone()))
}

/// What a reader of a tag gets from a cluster that is restored from `backup`.
pub fn restored(backup: &dyn RestoreSource, tag: Tag) -> Vec<Position> {
    let (mut world, history) =
        (World::restored(backup, (4, 3), 0, 1).unwrap(), SharedHistory::default());
    let user = world.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
    let read = world.client(user).read(ReadSpec::new([tag]));
    world.run_for(ms(1500));
    history.borrow()[read].slices().map(|slice| slice.position()).collect()
}

fn paths(files: &MemoryFiles, folder: &str) -> Vec<String> {
    files.list(folder).unwrap().iter().map(|name| format!("{folder}/{name}")).collect()
}

#[test]
fn a_later_backup_copies_only_what_is_new_drops_what_is_trimmed_and_stands_alone() {
    let ((mut stage, writer, mut orders), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let (first, first_bytes) = stage.back_up(&files).unwrap();
    orders.extend(stage.save_many(writer, ORDERS, 10));
    stage.order(Command::Trim(vec![(ORDERS, orders[149].stamp)]));
    let (second, second_bytes) = stage.back_up(&files).unwrap();

    assert!(second_bytes < first_bytes / 10 && second.bytes() < first.bytes() / 2);
    assert_eq!(restored(&first, ORDERS), orders[..200]);
    files.remove("backup-000001").unwrap();
    assert_eq!(restored(&open(&files).unwrap(), ORDERS), orders[150..]);
    stage.finish();
}

#[test]
fn a_trim_does_not_outrun_a_backup_and_is_made_once_that_has_ended() {
    let ((mut stage, writer, orders), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let client = stage.begin_slow_backup(&files);
    stage.save(writer, ORDERS);
    stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    let last = stage.save(writer, ORDERS);

    let backup = stage.await_backup(client).unwrap();
    assert_eq!(stage.client(client).progress().cuts, 1);
    assert_eq!(restored(&backup, ORDERS), orders);
    assert_eq!(stage.retained(ORDERS), [last]);
}

#[test]
fn trims_follow_close_behind_the_copy_of_every_tag() {
    let ((mut stage, writer, mut orders), files) = (Stage::with_orders(0), MemoryFiles::new(1));
    let mut notes = Vec::new();
    for _ in 0..300 {
        orders.push(stage.save(writer, ORDERS));
        notes.push(stage.save(writer, NOTES));
    }
    stage.order(Command::Trim(vec![(ORDERS, orders[0].stamp), (NOTES, notes[0].stamp)]));
    let client = stage.begin_slow_backup(&files);
    stage.order(Command::Trim(vec![(ORDERS, orders[99].stamp), (NOTES, notes[99].stamp)]));
    stage.wait_for("half", |stage| stage.client(client).progress().copied_bytes > 60_000);
    assert_eq!(stage.retained(ORDERS), orders[100..]);
    assert_eq!(stage.retained(NOTES), notes[100..]);
    assert!(stage.client(client).outcome.is_none());
    assert_eq!(restored(&stage.await_backup(client).unwrap(), NOTES), notes[1..]);
}

#[test]
fn a_backup_that_dies_keeps_nothing_beyond_its_lease() {
    let ((mut stage, writer, orders), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let client = stage.begin_slow_backup(&files);
    stage.kill(client);
    stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    assert_eq!(stage.retained(ORDERS), orders);
    stage.run_for(SLOW.lease);
    let last = stage.save(writer, ORDERS);
    assert_eq!(stage.retained(ORDERS), [last]);
    assert!(matches!(open(&files), Err(BackupError::NoBackup(_))));
}

#[test]
fn a_backup_that_dies_at_any_step_of_its_cut_holds_up_fences_only_for_a_moment() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    for steps in (0..400).step_by(5) {
        let files = MemoryFiles::new(1);
        let client = stage.launch(|it, seed| BackupClient::new(it, seed, &files, SLOW));
        (0..steps).for_each(|_| stage.step());
        stage.kill(client);
        let began = stage.now();
        stage.writer(ShardId(steps % 2));
        assert!(stage.now() < began + ms(500), "after {steps} steps");
    }
    stage.finish();
}

/// The second shard hears nothing from the backup after some step, so the first passes the cut alone.
#[test]
fn a_backup_has_no_published_record_without_one_that_was_acknowledged_before_it_was_sent() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, None);
    let (tags, user) = ([0, 1].map(bulk), stage.user());
    for steps in (0..300).step_by(4) {
        let (files, far) = (MemoryFiles::new(1), stage.leader(ShardId(1)).unwrap());
        let client =
            stage.launch(|it, seed| BackupClient::new(it, seed, &files, BackupClient::OPTIONS));
        (0..steps).for_each(|_| stage.step());
        stage.cut(client, far);
        stage.run_for(ms(10));
        pour(&mut stage, user, &tags, 1);
        stage.heal();
        let backup = stage.await_backup(client).unwrap();
        assert!(backup.end_offset(tags[1]) <= backup.end_offset(tags[0]), "after {steps} steps");
        stage.kill(client);
    }
    stage.finish();
}

/// How many backups have a consumer's commit and lack the row that it is about. The commit's shard passes the cut last.
fn commits_without_their_rows(bug: Option<Bug>) -> usize {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 2, replicas: 3 }, bug);
    let (far, job) = (ShardId(1), stage.writer(HOME));
    let coordinator =
        stage.open(WriterSpec { id: WriterId(101), home: far, claim: 1, reserved: true });
    let commits = Tag::local(far, 101, 0);
    let is_torn = |&steps: &u32| {
        let (files, leader) = (MemoryFiles::new(1), stage.leader(far).unwrap());
        let client =
            stage.launch(|it, seed| BackupClient::new(it, seed, &files, BackupClient::OPTIONS));
        (0..steps).for_each(|_| stage.step());
        stage.cut(client, leader);
        stage.run_for(ms(10));
        stage.save(job, ORDERS);
        let commit = stage.append(coordinator, commits);
        stage.run_for(ms(20));
        stage.heal();
        let backup = stage.await_backup(client).unwrap();
        stage.kill(client);
        stage.outcome(commit);
        backup.end_offset(commits) > backup.end_offset(ORDERS)
    };
    (0..300).step_by(4).filter(is_torn).count()
}

#[test]
fn a_backup_has_no_commit_of_a_row_that_it_lacks_but_would_if_it_cut_by_position_alone() {
    assert_eq!(commits_without_their_rows(None), 0);
    assert!(commits_without_their_rows(Some(Bug::CutsThroughCommits)) > 2);
}

#[test]
fn a_backup_gives_way_when_the_trims_that_it_holds_back_are_needed_to_free_a_disk() {
    let ((mut stage, _, _), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let client = stage.begin_slow_backup(&files);
    stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    for node in stage.nodes() {
        stage.disk(node).leave_free(60 << 10);
    }
    assert!(matches!(stage.await_backup(client), Err(BackupError::DiskFull(HOME))));
    assert_eq!((stage.retained(ORDERS), files.list("").unwrap()), (vec![], vec![]));
}

#[test]
fn a_backup_gives_way_even_if_only_one_follower_is_short_of_room() {
    let ((mut stage, _, _), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let client = stage.begin_slow_backup(&files);
    stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    stage.disk(NODES[2]).leave_free(60 << 10);
    assert!(matches!(stage.await_backup(client), Err(BackupError::DiskFull(HOME))));
}

#[test]
fn a_backup_goes_on_beside_a_follower_that_was_short_of_room_before_it() {
    let ((mut stage, writer, _), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    stage.disk(NODES[2]).leave_free(60 << 10);
    stage.run_for(ms(1000));
    stage.save(writer, ORDERS);
    let client = stage.begin_slow_backup(&files);
    stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
    stage.await_backup(client).unwrap();
}

#[test]
fn a_backup_that_begins_just_after_full_disks_were_given_room_goes_on() {
    for phase_ms in (0..250).step_by(50) {
        let ((mut stage, _, _), files) = (Stage::with_orders(200), MemoryFiles::new(1));
        for node in stage.nodes() {
            stage.disk(node).leave_free(60 << 10);
        }
        stage.run_for(ms(2000 + phase_ms));
        let client = stage.begin_slow_backup(&files);
        stage.order(Command::Trim(vec![(ORDERS, Stamp::MAX)]));
        stage.kill(client);
        stage.nodes().for_each(|node| stage.disk(node).set_capacity(1 << 30));
        stage.back_up(&MemoryFiles::new(2)).unwrap();
    }
}

#[test]
fn a_deletion_in_the_middle_leads_to_a_new_cut_which_goes_on_from_what_was_copied() {
    let ((mut stage, writer, orders), files) = (Stage::with_orders(100), MemoryFiles::new(1));
    stage.save_many(writer, NOTES, 300);
    let client = stage.begin_slow_backup(&files);
    stage.wait_for("the orders", |stage| stage.client(client).progress().copied_bytes > 45_000);
    let (space, copied_bytes) = (NOTES.space(), stage.client(client).progress().copied_bytes);
    stage.order(Command::Retire(Vec::from_iter(Some(space..space + 1)).into()));

    let (backup, progress) = (stage.await_backup(client).unwrap(), stage.client(client).progress());
    assert!(progress.cuts == 2 && progress.copied_bytes < copied_bytes + 5000, "{progress:?}");
    assert_eq!((restored(&backup, ORDERS), restored(&backup, NOTES)), (orders, vec![]));
}

#[test]
fn a_backup_goes_on_through_a_power_cut_of_all_nodes_and_a_move_of_all_replicas() {
    let (mut stage, files) =
        (Stage::new(Shape { nodes: 6, shards: 1, replicas: 3 }, None), MemoryFiles::new(1));
    let writer = stage.writer(HOME);
    let orders = stage.save_many(writer, ORDERS, 400);
    let client = stage.begin_slow_backup(&files);
    stage.run_for(ms(500));
    NODES[..3].iter().for_each(|&node| stage.stop(node, Stop::PowerCut));
    NODES[..3].iter().for_each(|&node| stage.start(node).unwrap());
    stage.move_to(&[4, 5, 6].map(NodeId));
    assert!(stage.client(client).outcome.is_none());
    assert_eq!(restored(&stage.await_backup(client).unwrap(), ORDERS), orders);
}

#[test]
fn records_that_a_rollback_of_all_folders_has_undone_are_not_carried_into_the_next_backup() {
    for count_after in [5, 40] {
        let ((mut stage, writer, mut orders), files) =
            (Stage::with_orders(20), MemoryFiles::new(1));
        let disks = Vec::from_iter(stage.nodes().map(|node| (node, stage.disk(node).snapshot())));
        stage.save_many(writer, ORDERS, 20);
        stage.back_up(&files).unwrap();
        stage.nodes().for_each(|node| stage.stop(node, Stop::Kill));
        for (node, disk) in disks {
            stage.disk(node).restore(&disk);
            stage.start(node).unwrap();
        }
        let writer = stage.writer(HOME);
        orders.extend(stage.save_many(writer, ORDERS, count_after));
        assert_eq!(restored(&stage.back_up(&files).unwrap().0, ORDERS), orders);
    }
}

#[test]
fn a_backup_succeeds_however_many_shards_have_left_the_history_of_the_last_one() {
    let mut stage = Stage::new(Shape { nodes: 3, shards: 12, replicas: 3 }, None);
    let tags = Vec::from_iter((0..12).map(|shard| Tag::local(ShardId(shard), 100, 0)));
    let save = |stage: &mut Stage, count| {
        for &tag in &tags {
            let writer = stage.writer(tag.anchor());
            stage.save_many(writer, tag, count);
            stage.kill(writer.user);
        }
    };
    let files = MemoryFiles::new(1);
    let disks = Vec::from_iter(stage.nodes().map(|node| (node, stage.disk(node).snapshot())));
    save(&mut stage, 2);
    stage.back_up(&files).unwrap();
    stage.nodes().for_each(|node| stage.stop(node, Stop::Kill));
    for (node, disk) in disks {
        stage.disk(node).restore(&disk);
        stage.start(node).unwrap();
    }
    save(&mut stage, 5);
    let (backup, _) = stage.back_up(&files).unwrap();
    backup.verify(&|_| {}).unwrap();
    assert!(tags.iter().all(|&tag| backup.end_offset(tag) == 5));
}

#[test]
fn a_power_cut_at_any_step_of_a_backup_leaves_the_last_one_whole_and_the_next_one_possible() {
    let ((mut stage, writer, _), earlier) = (Stage::with_orders(80), MemoryFiles::new(1));
    stage.back_up(&earlier).unwrap();
    stage.save_many(writer, ORDERS, 50);
    for (steps, seed) in (0..).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
        let files = earlier.duplicate(4 * steps + seed);
        files.fail_after(steps);
        let is_complete = stage.back_up(&files).is_ok();
        files.cut_power();

        let newest = open(&files).unwrap();
        newest.verify(&|_| {}).unwrap();
        assert!(
            newest.end_offset(ORDERS) == 130 || !is_complete && newest.end_offset(ORDERS) == 80
        );
        for path in paths(&earlier, "backup-000001") {
            assert_eq!(files.read(&path).unwrap(), earlier.read(&path).unwrap());
        }
        stage.back_up(&files).unwrap().0.verify(&|_| {}).unwrap();
        assert!(files.list("").unwrap().iter().all(|name| !name.ends_with(".partial")));
        if is_complete && seed == 3 {
            return assert!(steps > 12);
        }
    }
}

#[test]
fn every_kind_of_damage_to_every_file_is_refused_and_is_not_handed_down() {
    let ((mut stage, writer, mut orders), whole) = (Stage::with_orders(40), MemoryFiles::new(1));
    stage.back_up(&whole).unwrap();
    orders.extend(stage.save_many(writer, ORDERS, 40));
    stage.back_up(&whole).unwrap();
    let paths = paths(&whole, "backup-000002");
    for (nth, path) in paths.iter().enumerate() {
        let (len, other) = (whole.len(path).unwrap() as usize, &paths[(nth + 1) % paths.len()]);
        let mut harms: Vec<Harm> = vec![
            Box::new(|files| files.remove(path).unwrap()),
            Box::new(|files| files.damage(path, Vec::clear)),
            Box::new(|files| files.damage(path, |bytes| _ = bytes.pop())),
            Box::new(|files| files.damage(path, |bytes| bytes.push(0))),
            Box::new(|files| files.damage(path, |bytes| bytes.fill(0))),
            Box::new(|files| files.damage(path, |it| *it = whole.read(other).unwrap().into())),
        ];
        for at in (0..len).step_by(len.div_ceil(60)) {
            harms.push(Box::new(move |files| files.damage(path, |it| it[at] ^= 1 << (at % 8))));
        }
        for (kind, harm) in harms.iter().enumerate() {
            let files = whole.duplicate(1);
            harm(&files);
            let verified = open(&files).and_then(|backup| backup.verify(&|_| {}));
            assert!(matches!(verified, Err(BackupError::Damaged { .. })), "{path}, {kind}");
            assert!(open(&files).and_then(|it| World::restored(&it, (1, 1), 0, 1)).is_err());
            if kind <= 6 {
                assert_eq!(restored(&stage.back_up(&files).unwrap().0, ORDERS), orders);
            }
        }
    }
}

#[test]
fn another_clusters_backups_are_left_alone() {
    let ((mut stage, ..), files) = (Stage::with_orders(1), MemoryFiles::new(1));
    stage.back_up(&files).unwrap();
    let (other, options) = (ClusterIdentity::new("simulated", 2), BackupClient::OPTIONS);
    let run = BackupRun::begin(Arc::new(files.clone()), other, options, 1, &|_, _| {});
    assert!(matches!(run, Err(BackupError::OtherCluster { .. })));
    assert_eq!(files.list("").unwrap(), ["backup-000001"]);
}

#[test]
fn a_restore_whose_disk_fails_at_any_step_says_so_and_never_writes_to_a_used_folder() {
    let ((mut stage, ..), files) = (Stage::with_orders(80), MemoryFiles::new(1));
    let (backup, _) = stage.back_up(&files).unwrap();
    let (identity, founders) = (ClusterIdentity::new("new", 2), vec!["1=host:1".parse().unwrap()]);
    let cluster = NewCluster { identity, founders, replicas: 1, time_ms: backup.time_ms() };
    let restore = Restore::new(&backup, cluster).unwrap();
    let write = |disk: &MemoryDisk| {
        restore.write_directory(NodeId(1), Arc::new(disk.clone()), StoreConfig::tiny(), &|_| {})
    };
    let is_written = |steps: &u64| {
        let disk = MemoryDisk::new(*steps);
        disk.fail_after(*steps);
        write(&disk).is_ok()
    };
    assert!((0..).find(is_written) > Some(20));

    let (full, used) = (MemoryDisk::new(1), MemoryDisk::new(1));
    full.set_capacity(8 << 10);
    write(&used).unwrap();
    let used_bytes = used.used_bytes();
    assert!(write(&full).is_err() && write(&used).is_err() && used.used_bytes() == used_bytes);
}

#[test]
fn an_expiry_that_would_outrun_a_backup_is_not_made_later_when_retention_may_be_longer() {
    let ((mut stage, _, orders), files) = (Stage::with_orders(200), MemoryFiles::new(1));
    let client = stage.begin_slow_backup(&files);
    let expiry = Command::Expire { version: 0, trims: vec![(ORDERS, orders[189].stamp, 190)] };
    stage.order(expiry.clone());
    assert_eq!(restored(&stage.await_backup(client).unwrap(), ORDERS), orders);
    assert_eq!(stage.retained(ORDERS), orders);
    stage.order(expiry);
    assert_eq!(stage.retained(ORDERS), orders[190..]);
}

#[test]
fn a_shard_that_is_added_after_a_restore_gives_offsets_beyond_the_gap_too() {
    let (mut stage, ..) = Stage::with_orders(10);
    let (backup, _) = stage.back_up(&MemoryFiles::new(1)).unwrap();
    let mut world = World::restored(&backup, (3, 3), 0, 1).unwrap();
    let mut topology = world.topology().clone();
    let catalog = Catalog::founded("simulated", &topology, Default::default());
    let mut changes = catalog.judge(&Edit::AddShard(NODES[..3].into())).unwrap();
    let Some(Change::NewShard(shard, placement)) = changes.pop() else {
        panic!("no shard is added")
    };
    topology.shards.insert(shard, placement);
    world.run_for(ms(1500));
    world.announce(topology);
    world.nodes().for_each(|node| world.offer_topology(node));
    world.run_for(ms(3000));

    let history = SharedHistory::default();
    let user = world.launch(|topology, seed| RecordingClient::new(&history, topology, seed));
    let offsets = [HOME, shard].map(|shard| {
        let tag = Tag::local(shard, 103, 0);
        world
            .client(user)
            .call(shard, Command::Publish(vec![PublishItem::new(tag, 1, None, "new".into())]));
        let read = world.client(user).read(ReadSpec::new([tag]));
        world.run_for(ms(3000));
        history.borrow()[read].slices().next().unwrap().mark.offset
    });
    assert!(offsets[0] > 1 << 40 && offsets[1] == offsets[0], "{offsets:?}");
}
