//! The checkers for a job. They compare its output with its input, and share no logic with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tagline_control::{Access, Job, TaskId};
use tagline_log::Tag;

use super::consumer::Output;
use super::job::{Entry, Noted, Payment, WINDOW_MS};
use super::releases::added_state_counts_from_its_upgrade;
use crate::check::{Verdict, require};
use crate::world::{Appends, Fences};
use crate::{Breach, Promise};

pub(super) struct Run<'a> {
    pub generations: Vec<Arc<Job>>,
    pub input: Vec<Vec<Payment>>,
    pub output: Output,
    pub fences: &'a Fences,
    pub appends: &'a Appends,
}

pub(super) fn judge(run: &Run) -> Vec<Breach> {
    let verdicts = [
        (Promise::ExactlyOnce, each_payment_counts_once(run)),
        (Promise::ExactlyOnce, each_window_closes_once_and_complete(run)),
        (Promise::ExactlyOnce, added_state_counts_from_its_upgrade(run)),
        (Promise::InputOrder, accounts_follow_their_partitions(run)),
        (Promise::InputOrder, each_account_stays_in_one_partition(run)),
        (Promise::NoZombies, only_the_latest_instance_writes(run)),
    ];
    let breach = |(promise, verdict): (_, Verdict)| Some(Breach { promise, story: verdict.err()? });
    verdicts.into_iter().filter_map(breach).collect()
}

fn each_payment_counts_once(run: &Run) -> Verdict {
    let (mut posted, mut accounts) = (BTreeSet::new(), BTreeMap::<_, (u64, u64)>::new());
    for (entry @ Entry { noted: Noted { payment, .. }, .. }, _) in run.output.entries.values() {
        require!(posted.insert((payment.partition, payment.number)), "{payment:?} came twice");
        let sent = &run.input[payment.partition as usize];
        let recalled = Some(sent[payment.recalls as usize].amount);
        let due = Noted { payment: sent[payment.number as usize], seen: payment.number, recalled };
        require!(entry.noted == due, "the first stage made {:?} of {due:?}", entry.noted);

        let account = accounts.entry(payment.account).or_default();
        *account = (account.0 + 1, account.1 + payment.amount);
        require!((entry.count, entry.total) == *account, "{entry:?} should be at {account:?}");
    }
    let lost = run.input.iter().flatten().find(|it| !posted.contains(&(it.partition, it.number)));
    require!(lost.is_none(), "{lost:?} never came");
    Ok(())
}

/// No payment is late, so a second row for a window means that a watermark overtook it.
fn each_window_closes_once_and_complete(run: &Run) -> Verdict {
    let mut due = BTreeMap::<_, u64>::new();
    for payment in run.input.iter().flatten() {
        *due.entry((payment.account, payment.time - payment.time % WINDOW_MS)).or_default() += 1;
    }
    for window in run.output.windows.values() {
        let count = due.remove(&(Some(window.key), window.start));
        require!(count == Some(window.value), "{window:?} should count {count:?}");
    }
    require!(due.is_empty(), "no row came for {:?}", due.first_key_value());
    Ok(())
}

fn accounts_follow_their_partitions(run: &Run) -> Verdict {
    let mut latest = BTreeMap::new();
    for (Entry { noted: Noted { payment, .. }, .. }, _) in run.output.entries.values() {
        let before = latest.insert((payment.account, payment.partition), payment.number);
        require!(before <= Some(payment.number), "{payment:?} came after number {before:?}");
    }
    Ok(())
}

fn each_account_stays_in_one_partition(run: &Run) -> Verdict {
    let mut partitions = BTreeMap::new();
    for (&(tag, _), (entry, _)) in &run.output.entries {
        let first = *partitions.entry(entry.noted.payment.account).or_insert(tag);
        require!(first == tag, "{entry:?} is in {tag}, and earlier ones of its account in {first}");
    }
    Ok(())
}

/// Once a generation has written an account's entry, the earlier ones count as replaced for that account.
fn only_the_latest_instance_writes(run: &Run) -> Verdict {
    let (writers, mut generations) = (writers(run), BTreeMap::new());
    for (&(tag, _), (entry, position)) in &run.output.entries {
        let reached = generations.entry(entry.noted.payment.account).or_insert(0);
        let last_fence = |&(generation, task): &(usize, TaskId)| {
            let fence = run.fences.range(..(task.writer(), *position)).next_back();
            let (&(fenced, _), &worker) = fence?;
            (fenced == task.writer() && generation >= *reached).then_some((generation, worker))
        };
        let fences = Vec::from_iter(writers[&tag].iter().filter_map(last_fence));
        // A successor delivers the outputs of a staged commit, which bear the name of their maker.
        let has_delivered = |worker| {
            let json = serde_json::to_vec(entry).expect("an entry is JSON");
            let mut runs = run.appends.get(&worker).into_iter().flatten();
            runs.any(|records| records.windows(json.len()).any(|bytes| bytes == json))
        };
        let source = (fences.iter().find(|&&(_, worker)| worker == entry.author))
            .or_else(|| fences.iter().find(|&&(_, worker)| has_delivered(worker)));
        require!(
            source.is_some(),
            "{entry:?} is at {position}, where the last fences are of these generations and workers: {fences:?}"
        );
        *reached = source.map_or(*reached, |&(generation, _)| generation);
    }
    Ok(())
}

/// The tasks that write each output partition, each after the number of its generation. There is only
/// one, unless the job has been rescaled.
fn writers(run: &Run) -> BTreeMap<Tag, Vec<(usize, TaskId)>> {
    let mut writers = BTreeMap::<_, Vec<_>>::new();
    for (generation, job) in run.generations.iter().enumerate() {
        for (task, _) in job.tasks() {
            job.partitions(task, Access::Write)
                .for_each(|it| writers.entry(it).or_default().push((generation, task)));
        }
    }
    writers
}
