//! `billing`: charges advertisers for clicks, cuts them off at their budgets, and sums their spend
//! by the minute. Its contract is `docs/billing.md`, whose rule numbers the comments use.
//!
//! ```text
//! impressions ─┬─► join ─┬───────────────────────► unbilled
//! clicks ──────│───┘     ├─► ═══► ledger ────────► charges, cutoffs
//! budgets ─────│─────────│─► ═══►─┘
//! bids ────────┴─────────┴─► count ═══► sum ─────► spend            ═══► a shuffle by advertiser
//! ```

mod click_queues;
mod events;
mod grace;
mod inputs;
mod join;
mod json;
mod ledger;
mod moving;
mod old_floors;
mod outcomes;
mod outputs;
mod room;
mod spend;
mod version;
mod waiting_clicks;

use std::time::Duration;

use tagline_stream::schema::OutputFormat;
use tagline_stream::{Definition, Job, Partitioner, Priority, Source, Stream};

use events::{Bid, Budget, BulkEvent, Click, Impression};
use grace::{DAY, Grace, HOUR};
use join::{Join, Limits};
use ledger::{Account, Charge, Cutoff, Entry};
use outcomes::Unbilled;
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
    define::<Version3, T>(job, derive)
}

/// The same with the rules of version 2, which remembers no charges. A program that was built on this keeps its
/// state and its fingerprint. To get version 3's rules, it calls [`billing_3_with`] under a higher version number.
pub fn billing_with<T: 'static>(
    job: &mut Job,
    derive: impl Fn(&Billable) -> T + 'static,
) -> Stream<T> {
    define::<Version2, T>(job, derive)
}

/// Version 2 reads only JSON with the usual names.
fn source<V: Version, T: 'static, const N: usize>(
    job: &mut Job,
    stream: &str,
    usual: fn(&str) -> Source<T>,
    names: [&'static str; N],
    decode: inputs::Decode<T, N>,
) -> Source<T> {
    match V::REMEMBERS {
        true => inputs::in_any_form(job, (stream, usual(stream)), names, decode),
        false => usual(stream),
    }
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
    let mut when_full = None;
    if V::REMEMBERS {
        job.former_default("grace", "1h", "charges");
        let horizon =
            job.duration("horizon", (7 * DAY).max(attribution.saturating_add(grace.most())));
        job.horizon(horizon);
        job.adjustable("horizon");
        when_full = Some(job.param("when-full", WhenFull::Refuse));
        job.adjustable("when-full");
    }
    let format =
        V::REMEMBERS.then(|| job.param_if_given("output-format", OutputFormat::Json)).flatten();
    let format = format.inspect(|_| job.adjustable("output-format")).unwrap_or_default();
    job.name_stages(["join", "ledger"]);
    DROPPED_STATES.into_iter().for_each(|name| job.drop_state(name));

    // Rules 6 and 7: event time, and bad input. No charge waits after a jump of the clocks.
    let bids = source::<V, _, _>(job, "bids", Bid::source, Bid::FIELDS, Bid::decode);
    let bids = job.read(bids.lateness(lateness).steady_until_believed());
    // Nobody waits for an impression, but its click will need it soon.
    let impressions = source::<V, _, _>(
        job,
        "impressions",
        Impression::source,
        Impression::FIELDS,
        Impression::decode,
    )
    .priority(Priority::Normal);
    let impressions = job.read(impressions.lateness(lateness).steady_until_believed());
    let clicks = source::<V, _, _>(job, "clicks", Click::source, Click::FIELDS, Click::decode);
    let clicks = job.read(clicks.lateness(lateness).steady_until_believed());
    let budgets = source::<V, _, _>(job, "budgets", Budget::source, Budget::FIELDS, Budget::decode);
    let budgets = job.read(budgets);
    job.rejects().write(outputs::REJECTS.sink(format));

    // Rules 1, 2 and 8: every click has exactly one outcome, whichever partition it was sent to.
    let limits = Limits { attribution, initial_attribution, grace, skew, when_full };
    let (impressions, shown) = impressions.branch(Activity::of_impression);
    let (billable, unbilled) = impressions
        .key_by(|impression| impression.impression_id.clone())
        .partitioned_by(partitioner)
        .connect(clicks.key_by(|click| click.impression_id.clone()).partitioned_by(partitioner))
        .process_movable(|state| Join::<V>::new(state, limits))
        .split();
    unbilled
        .write(outputs::UNBILLED.sink(format).keyed_by(|it: &Unbilled| it.impression_id.clone()));

    // Rules 3 and 4: the ledger, and cutoffs. It waits for no shard but the one that has news.
    let (billable, charged) = billable.branch(Activity::of_charge);
    let (billable, derived) = billable.branch(derive);
    let (charges, cutoffs) = billable
        .map(Entry::Click)
        .merge(budgets.map(Entry::Budget))
        .key_by(Entry::advertiser)
        .ahead()
        .scan("accounts", Account::post)
        .split();
    charges.write(outputs::CHARGES.sink(format).keyed_by(|it: &Charge| it.advertiser.clone()));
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
