//! The checkers for a job. They compare its output with its input, and share no logic with it.

use std::collections::{BTreeMap, BTreeSet};

use tagline_log::{Tag, WriterId};
use tagline_metadata::{Job, TaskId};

use super::consumer::Output;
use super::job::{Entry, Noted, Payment, REJECTS, WINDOW_MS};
use super::replacement::{editions_change_at_one_cut, signed_amount};
use crate::check::{Verdict, require};
use crate::world::{Appends, Fences};
use crate::{Breach, Promise};

pub(super) struct Run<'a> {
    /// The job's generations.
    pub jobs: Vec<&'a Job>,
    pub input: Vec<Vec<Payment>>,
    pub output: Output,
    pub fences: &'a Fences,
    pub appends: &'a Appends,
}

pub(super) fn judge(run: &Run) -> Vec<Breach> {
    let verdicts = [
        (Promise::ExactlyOnce, each_payment_counts_once(run)),
        (Promise::ExactlyOnce, each_window_closes_once_and_complete(run)),
        (Promise::ExactlyOnce, editions_change_at_one_cut(run)),
        (Promise::ExactlyOnce, each_reject_comes_once(run)),
        (Promise::InputOrder, accounts_follow_their_partitions(run)),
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
        let recalled = Some(sent[payment.recalls as usize].amount + signed_amount(run, entry));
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

fn each_reject_comes_once(run: &Run) -> Verdict {
    let entries = run.output.entries.values().filter(|_| run.jobs[0].tag(REJECTS, 0).is_some());
    let rejected = entries.filter(|it| it.0.total % 3 == 0).map(|it| it.0.noted.payment);
    let mut due = BTreeSet::from_iter(rejected.map(|it| (it.partition, it.number)));
    for row in run.output.rejects.values() {
        require!(due.remove(&(row.partition, row.offset)), "{row:?} is wrong, or came twice");
    }
    require!(due.is_empty(), "no reject came for {:?}", due.first());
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

fn only_the_latest_instance_writes(run: &Run) -> Verdict {
    let sent = sent_entries(run.appends);
    for (&(tag, _), (entry, position)) in &run.output.entries {
        let last_fence = |writer| {
            run.fences
                .range(..(writer, *position))
                .next_back()
                .filter(|((fenced, _), _)| *fenced == writer)
        };
        let writers = run.jobs.iter().flat_map(|job| owners(job, tag)).map(TaskId::writer);
        let fences = Vec::from_iter(writers.filter_map(last_fence));
        // A worker may hold one of these tasks and be a zombie of another, so its name is proof only if
        // there is one task. A successor delivers the outputs of a staged commit under their maker's name.
        let is_from = |worker, writer| {
            (fences.len() == 1 && worker == entry.author)
                || sent.contains(&(worker, writer, &json(entry)[..]))
        };
        require!(
            fences.iter().any(|&(&(writer, _), &worker)| is_from(worker, writer)),
            "{entry:?} is at {position}, where the last fences and their workers are {fences:?}"
        );
    }
    Ok(())
}

fn json(entry: &Entry) -> Vec<u8> {
    serde_json::to_vec(entry).expect("an entry is JSON")
}

/// The JSON of every entry that was sent to the log, with the worker that sent it, and as which writer.
fn sent_entries(appends: &Appends) -> BTreeSet<(usize, WriterId, &[u8])> {
    let mut sent = BTreeSet::new();
    for (&(worker, writer), runs) in appends {
        let tails = runs.iter().flat_map(|run| (0..run.len()).map(|start| &run[start..]));
        for tail in tails.filter(|tail| tail.starts_with(br#"{"noted":"#)) {
            let mut entries = serde_json::Deserializer::from_slice(tail).into_iter::<Entry>();
            if let Some(Ok(_)) = entries.next() {
                sent.insert((worker, writer, &tail[..entries.byte_offset()]));
            }
        }
    }
    sent
}

/// The tasks that write an output partition. Only a rescale gives one to several.
fn owners(job: &Job, tag: Tag) -> impl Iterator<Item = TaskId> {
    let later = job.tasks().filter(|(_, task)| !task.shuffles.is_empty());
    later.filter(move |(_, task)| task.partitions.contains(&tag.index())).map(|(task, _)| task)
}
