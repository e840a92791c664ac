//! What a healthy cluster does.

use tagline_log::*;

use crate::harness::*;

const LOCAL: Tag = Tag::local(SHARDS[0], 100, 0);
const SHARED: Tag = Tag::shared(SHARDS[0], 101, 0);

#[tokio::test]
async fn a_record_with_a_thousand_tags_has_one_position_in_all_of_them() {
    let cluster = Cluster::start().await;
    let tags: Vec<_> =
        (0..1000).map(|index| Tag::shared(SHARDS[index as usize % 2], 7, index)).collect();
    let record = tags.iter().fold(Record::new(), |it, &tag| it.with(tag, tag.index().to_string()));
    let position = save(&cluster.writer(1, SHARDS[0]).await, record).await.unwrap();

    let slices = read(&mut cluster.client.reader(ReadSpec::new(tags.clone())), 1000).await;
    assert!(slices.iter().all(|slice| slice.position() == position));
    assert!(numbers(&slices).into_iter().eq(0..1000));
    assert_eq!(
        numbers(&read(&mut cluster.client.reader(ReadSpec::new([tags[77]])), 1).await),
        [77]
    );
}

#[tokio::test]
async fn a_live_reader_and_a_late_one_agree_on_the_order_across_shards() {
    let cluster = Cluster::start().await;
    let mut live = cluster.client.reader(ReadSpec::new([SHARED]));
    let (one, two) = (cluster.writer(1, SHARDS[0]).await, cluster.writer(2, SHARDS[1]).await);
    let (_, _, seen) = tokio::join!(
        save_all(&one, SHARED, 0..3000),
        save_all(&two, SHARED, 3000..6000),
        read(&mut live, 6000)
    );

    assert!(seen.is_sorted_by_key(Slice::position));
    assert_eq!(read(&mut cluster.client.reader(ReadSpec::new([SHARED])), 6000).await, seen);
    assert_eq!(cluster.client.last(SHARED).await.unwrap().as_ref(), seen.last());

    let from = Start::After(Cursor::after(seen[999].position()));
    let mut resumed = cluster.client.reader(ReadSpec { from, ..ReadSpec::new([SHARED]) });
    assert_eq!(read(&mut resumed, 5000).await, seen[1000..]);
}

#[tokio::test]
async fn a_bounded_read_from_a_follower_ends_at_its_bound() {
    let cluster = Cluster::start().await;
    let positions = save_all(&cluster.writer(1, SHARDS[0]).await, LOCAL, 0..100).await;
    let (through, source) = (Some(positions[49].stamp), Source::Follower);
    let mut reader = cluster.client.reader(ReadSpec { through, source, ..ReadSpec::new([LOCAL]) });
    let mut slices = Vec::new();
    while let Some(batch) = reader.next().await.unwrap() {
        slices.extend(batch.slices);
    }
    assert!(numbers(&slices).into_iter().eq(0..50));
}

#[tokio::test]
async fn a_stuck_reader_holds_nobody_up_and_misses_nothing() {
    let cluster = Cluster::start().await;
    let spec = ReadSpec { window_bytes: 4096, order: Order::Ahead, ..ReadSpec::new([LOCAL]) };
    let (mut stuck, mut brisk) =
        (cluster.client.reader(spec), cluster.client.reader(ReadSpec::new([LOCAL])));
    save_all(&cluster.writer(1, SHARDS[0]).await, LOCAL, 0..2000).await;
    assert!(numbers(&read(&mut brisk, 2000).await).into_iter().eq(0..2000));

    let first = stuck.next().await.unwrap().unwrap().slices;
    assert!(first.len() <= 5, "only a window was sent");
    assert!(
        numbers(&read(&mut stuck, 2000 - first.len()).await)
            .into_iter()
            .eq(first.len() as u32..2000)
    );
}

#[tokio::test]
async fn a_replaced_writer_is_refused_and_its_successor_learns_where_it_stopped() {
    let cluster = Cluster::start().await;
    let old = cluster.writer(1, SHARDS[0]).await;
    let last = save(&old, Record::new().with(LOCAL, "1")).await.unwrap();
    let new = cluster.writer(1, SHARDS[0]).await;
    assert_eq!((new.fence().instance, new.fence().last), (2, Some(last)));

    assert!(save(&old, Record::new().with(LOCAL, "2")).await.is_err());
    save(&new, Record::new().with(LOCAL, "3")).await.unwrap();
    assert_eq!(numbers(&read(&mut cluster.client.reader(ReadSpec::new([LOCAL])), 2).await), [1, 3]);
}

#[tokio::test]
async fn reading_below_a_trim_point_is_an_error_and_a_hold_stops_the_trim() {
    let cluster = Cluster::start().await;
    let positions = save_all(&cluster.writer(1, SHARDS[0]).await, LOCAL, 0..100).await;
    let hold = Command::Hold(vec![(HolderId(1), LOCAL, positions[29].stamp)]);
    cluster.client.call(SHARDS[0], hold).await.unwrap();
    cluster.client.trim(LOCAL, Stamp::MAX).await.unwrap();

    let retained = read(&mut cluster.client.reader(ReadSpec::new([LOCAL])), 70).await;
    assert!(numbers(&retained).into_iter().eq(30..100));
    let from = Start::After(Cursor::after(positions[10]));
    let mut overtaken = cluster.client.reader(ReadSpec { from, ..ReadSpec::new([LOCAL]) });
    assert_eq!(overtaken.next().await, Err(ReadError::Trimmed(LOCAL)));
    let first = cluster.client.seek(SHARDS[0], LOCAL, Seek::Offset(0)).await.unwrap();
    assert_eq!(first.map(|mark| mark.offset), Some(30));
}

#[tokio::test]
async fn a_shard_tells_the_time_by_the_clock_that_its_records_are_logged_with() {
    let cluster = Cluster::start().await;
    let before_ms = cluster.client.time_ms(SHARDS[0]).await.unwrap();
    save_all(&cluster.writer(1, SHARDS[0]).await, LOCAL, 0..1).await;
    let logged_ms = cluster.client.last(LOCAL).await.unwrap().unwrap().mark.logged_ms;
    let after_ms = cluster.client.time_ms(SHARDS[0]).await.unwrap();
    assert!(0 < before_ms && before_ms <= logged_ms && logged_ms <= after_ms);
}

#[tokio::test]
async fn a_client_outlives_a_writer_that_appends_at_the_moment_it_is_replaced() {
    let cluster = Cluster::start().await;
    for _ in 0..10 {
        let old = cluster.writer(1, SHARDS[0]).await;
        let append_without_pause = async {
            loop {
                drop(old.append(Record::new().with(LOCAL, "x")).await);
                tokio::task::yield_now().await;
            }
        };
        let replace = async {
            let _new = cluster.writer(1, SHARDS[0]).await;
            save(&old, Record::new().with(LOCAL, "x")).await
        };
        tokio::select! {
            _ = append_without_pause => {}
            fate = replace => assert!(fate.is_err()),
        }
        assert_eq!(save(&old, Record::new().with(LOCAL, "x")).await, Err(Refusal::Replaced.into()));
    }
}

#[tokio::test]
async fn more_tags_than_one_operation_may_name_can_be_released_and_trimmed() {
    let cluster = Cluster::start().await;
    let tags = || (0..100_001).rev().map(|index| Tag::local(SHARDS[0], 100, index));
    save_all(&cluster.writer(1, SHARDS[0]).await, LOCAL, 0..1).await;
    let hold = Command::Hold(vec![(HolderId(1), LOCAL, Stamp::ZERO)]);
    cluster.client.call(SHARDS[0], hold).await.unwrap();

    let holds: Vec<_> = tags().map(|tag| (HolderId(1), tag)).collect();
    cluster.client.release(SHARDS[0], &holds).await.unwrap();
    let trims: Vec<_> = tags().map(|tag| (tag, Stamp::MAX)).collect();
    cluster.client.trim_on(SHARDS[0], &trims).await.unwrap();
    assert_eq!(cluster.client.list(SHARDS[0]).await, Ok(Vec::new()));
}
