//! `billing`: charges advertisers for clicks, cuts them off at their budgets, and sums their spend
//! by the minute. Its contract is `docs/billing.md`, whose rule numbers the comments use.
//!
//! ```text
//! impressions ─┬─► join ─┬───────────────────────► unbilled
//! clicks ──────│───┘     ├─► ═══► ledger ────────► charges, cutoffs
//! budgets ─────│─────────│─► ═══►─┤
//! adjustments ─│─────────│─► ═══►─┘
//! bids ────────┴─────────┴─► count ═══► sum ─────► spend            ═══► a shuffle by advertiser
//! ```

mod adjustments;
mod carry;
mod charge_dates;
mod click_queues;
mod events;
mod grace;
mod held;
mod inputs;
mod join;
mod json;
mod ledger;
mod moving;
mod old_floors;
mod outcomes;
mod outputs;
mod pending;
mod rejects;
mod room;
mod spend;
mod version;
mod waiting_clicks;

use std::convert::identity;
use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use tagline_stream::schema::OutputFormat;
use tagline_stream::{Definition, Job, Partitioner, Priority, Source, Stream};

use adjustments::Adjustment;
use carry::{Carried, Carry, CarryingImpression, Forwarded};
use events::{Bid, Budget, BulkEvent, Click};
use grace::{DAY, Grace, HOUR};
use held::{ChargeFlag, Charged};
use inputs::Mapping;
use join::{Join, Limits};
use ledger::{Cutoff, Entry, Ledger};
use outcomes::Unbilled;
use rejects::RejectWithValues;
use room::WhenFull;
use spend::{Activity, Counts, Spend};
use version::{Version, Version2, Version3};

pub use outcomes::Billable;

/// The job, for a worker to run.
pub const BILLING: Definition = Definition::new("billing", |job| _ = billing_3_with(job, |_| ()))
    .version(3)
    .from_format(22)
    .wired_like(1);
/// The version of release 0.5.0, which a job runs until `tagline job upgrade`.
pub const BILLING_2: Definition =
    Definition::new("billing", |job| _ = billing_with(job, |_| ())).version(2).wired_like(1);

const MINUTE: Duration = Duration::from_secs(60);
/// What version 1 kept, and this one does not need.
const DROPPED_STATES: [&str; 4] =
    ["notices", "suspected ids", "unnamed suspects", "watermarks at notices"];

/// All of billing, for a later version to add to. Gives a stream of what `derive` takes from each click that
/// is charged.
pub fn billing_3_with<T: 'static>(
    job: &mut Job,
    derive: impl Fn(&Billable) -> T + 'static,
) -> Stream<T> {
    match job.param_if_given("carry", Carry::default()) {
        Some(_) => define::<Version3<CarryingImpression>, T>(job, derive),
        None => define::<Version3, T>(job, derive),
    }
}

/// The same with the rules of version 2, which remembers no charges. A program that was built on this keeps its
/// state and its fingerprint. To get version 3's rules, it calls [`billing_3_with`] under a higher version number.
pub fn billing_with<T: 'static>(
    job: &mut Job,
    derive: impl Fn(&Billable) -> T + 'static,
) -> Stream<T> {
    define::<Version2, T>(job, derive)
}

/// An adjustable parameter that version 2 lacks, and that changes nothing unless it is given.
fn option<V: Version, T: FromStr<Err: Display> + Display + Default>(
    job: &mut Job,
    name: &str,
) -> T {
    let value = V::REMEMBERS.then(|| job.param_if_given(name, T::default())).flatten();
    value.inspect(|_| job.adjustable(name)).unwrap_or_default()
}

/// The sources of bids, impressions, clicks and budgets. Version 2 reads only JSON with the usual names.
fn sources<V: Version>(
    job: &mut Job,
    carry: &Carry,
) -> (Source<Bid>, Source<V::Impression>, Source<Click>, Source<Entry>) {
    let impressions = V::impressions(job, carry);
    if !V::REMEMBERS {
        let budgets = Budget::source_without_cancel("budgets");
        return (Bid::source("bids"), impressions, Click::source("clicks"), budgets);
    }
    (
        Mapping::new(job, "bids", Bid::FIELDS).source(("bids", Bid::source), Bid::decode),
        impressions,
        Mapping::new(job, "clicks", Click::FIELDS).source(("clicks", Click::source), Click::decode),
        Mapping::new(job, "budgets", Budget::FIELDS)
            .source(("budgets", Budget::source), Budget::decode),
    )
}

/// The name of the stream of adjustments, and those, if the job has any.
fn read_adjustments<V: Version>(job: &mut Job) -> Option<(String, Stream<Entry>)> {
    let name = Some(option::<V, String>(job, "adjustments")).filter(|it| !it.is_empty())?;
    let mapping = Mapping::new(job, "adjustments", Adjustment::FIELDS);
    let stream = job.read(mapping.source((&name, Adjustment::source), Adjustment::decode));
    let stream = stream.map_with_position(Entry::at);
    Some((job.param_if_given(&format!("input.{name}"), String::new()).unwrap_or(name), stream))
}

fn define<V: Version, T: 'static>(
    job: &mut Job,
    derive: impl Fn(&Billable) -> T + 'static,
) -> Stream<T> {
    let attribution = job.duration("attribution", 10 * MINUTE);
    let initial_attribution = job.initial_duration("attribution", attribution);
    let grace = match V::REMEMBERS {
        true => job.param("grace", Grace::Auto),
        false => Grace::Exactly(job.duration("grace", HOUR)),
    };
    let skew = job.duration("skew", Duration::from_secs(5));
    let lateness = job.duration("lateness", Duration::from_secs(5));
    let partitioner = job.param("partitioner", Partitioner::Murmur2);
    job.adjustable("attribution");
    job.adjustable("grace");
    job.adjustable("lateness");
    job.grace_between(grace.promised(), grace.most());
    let (mut when_full, mut longest_hold) = (None, Duration::ZERO);
    if V::REMEMBERS {
        job.former_default("grace", "1h", "charges");
        let horizon =
            job.duration("horizon", (7 * DAY).max(attribution.saturating_add(grace.most())));
        job.horizon(horizon);
        longest_hold = horizon.min(attribution.saturating_add(DAY));
        job.adjustable("horizon");
        when_full = Some(job.param("when-full", WhenFull::Refuse));
        job.adjustable("when-full");
        job.convert_one_way(|is_charged: bool| Charged::new(is_charged, Carried::default()));
    }
    let format = option::<V, OutputFormat>(job, "output-format");
    let carry = option::<V, Carry>(job, "carry");
    job.name_stages(["join", "ledger"]);
    DROPPED_STATES.into_iter().for_each(|name| job.drop_state(name));

    // Rules 6 and 7: event time, and bad input. No charge waits after a jump of the clocks.
    let (bids, impressions, clicks, budgets) = sources::<V>(job, &carry);
    // Rule 5: any bid that does come is still counted, if need be in a further row.
    let bids = if option::<V, bool>(job, "no-bids") { bids.following_log_clock() } else { bids };
    let bids = job.read(bids.lateness(lateness).steady_until_believed());
    // Nobody waits for an impression, but its click will need it soon.
    let impressions = impressions.priority(Priority::Normal);
    let impressions = job.read(impressions.lateness(lateness).steady_until_believed());
    let clicks = job.read(clicks.lateness(lateness).steady_until_believed());
    let budgets = job.read(budgets);
    let (adjustments_name, adjustments) = read_adjustments::<V>(job).unzip();
    let has_adjustments = adjustments.is_some();
    let orders = adjustments.into_iter().fold(budgets, Stream::merge).map(V::LedgerEntry::from);
    match option::<V, bool>(job, "reject-values") {
        true => job
            .rejects_with_contents()
            .map(RejectWithValues::new)
            .write(outputs::REJECTS_WITH_VALUES.sink(format)),
        false => job.rejects().write(outputs::REJECTS.sink(format)),
    }

    // Rules 1, 2 and 8: every click has exactly one outcome, whichever partition it was sent to.
    let limits = Limits {
        attribution,
        initial_attribution,
        grace,
        longest_hold,
        skew,
        when_full,
        has_adjustments,
    };
    let (impressions, shown) = impressions.branch(Activity::of_impression);
    let (changes, unbilled) = impressions
        .key_by(|impression| impression.impression_id().clone())
        .partitioned_by(partitioner)
        .connect(clicks.key_by(|click| click.impression_id.clone()).partitioned_by(partitioner))
        .process_movable(|state| Join::<V>::new(state, limits))
        .split();
    unbilled
        .write(outputs::UNBILLED.sink(format).keyed_by(|it: &Unbilled| it.impression_id.clone()));

    // Rules 3, 4 and 9: the ledger, cutoffs and adjustments. It waits for no shard but the one that has news.
    let (changes, charged) = changes.branch(|it| it.billable().map(Activity::of_charge));
    let (changes, derived) = changes.branch(move |it| it.billable().map(&derive));
    let (charged, derived) = (charged.filter_map(identity), derived.filter_map(identity));
    let (charges, rest) = changes
        .map(|it| V::LedgerEntry::from(Entry::of_change(it)))
        .merge(orders)
        .key_by(|entry| V::advertiser(entry).clone())
        .ahead()
        .process(|state| Ledger::<V>::new(state, adjustments_name, carry.clone(), format))
        .split();
    let (cutoffs, refused) = rest.split();
    if has_adjustments {
        job.reject(refused);
    }
    charges.write(outputs::charges(format, !carry.is_empty(), has_adjustments));
    cutoffs.write(outputs::CUTOFFS.sink(format).keyed_by(|it: &Cutoff| it.advertiser.clone()));

    // Rule 5: windows.
    bids.map(Activity::of_bid)
        .merge(shown)
        .merge(charged)
        .key_by(|activity| activity.advertiser.clone())
        .tumbling(MINUTE)
        .merging_late_events()
        .aggregate("spend", |sum: &mut Counts, activity| sum.add(&activity.counts), Counts::add)
        .map(Spend::of)
        .write(outputs::SPEND.sink(format).keyed_by(|it: &Spend| it.advertiser.clone()));
    derived
}
