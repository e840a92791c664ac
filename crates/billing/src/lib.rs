//! `billing`: charges advertisers for clicks, cuts them off at their budgets, and sums their spend
//! by the minute. Its contract is `docs/billing.md`, whose rule numbers the comments use.
//!
//! ```text
//! impressions ─┬─► join ─┬───────────────────────► unbilled
//! clicks ──────│───┘     ├─► ═══► ledger ────────► charges, cutoffs
//! budgets ─────│─────────│─► ═══►─┘
//! bids ────────┴─────────┴─► count ═══► sum ─────► spend            ═══► a shuffle by advertiser
//! ```

mod events;
mod flat;
mod join;
mod json;
mod ledger;
mod number;
mod repeats;
mod spend;
mod waiting;

use std::time::Duration;

use bytesize::ByteSize;
use tagline_stream::{Definition, Job, Priority, Sink, Source, millis};

use events::{Bid, Budget, Click, Impression};
use join::{Join, Unbilled};
use ledger::{Account, Charge, Cutoff, Entry};
use spend::{Activity, Counts, Spend};

/// The job, for a worker to run.
pub const BILLING: Definition = Definition::new("billing", billing).version(2);

const MINUTE: Duration = Duration::from_secs(60);

fn billing(job: &mut Job) {
    let attribution = job.duration("attribution", 10 * MINUTE);
    let lateness = job.duration("lateness", Duration::from_secs(5));
    let pace_above = job.param("pace-above", ByteSize::mib(64));
    job.duration("grace", 60 * MINUTE);
    job.duration("skew", Duration::from_secs(5));
    job.adjustable("grace");
    job.adjustable("lateness");
    job.adjustable("pace-above");
    job.grace(Duration::ZERO);
    job.name_stages(["join", "ledger"]);

    // Rules 6 and 7: event time, and bad input. No leap of the clocks may expire impressions.
    let bids = job.read(Source::new("bids", Bid::decode).lateness(lateness).steady());
    // Nobody waits for an impression, but its click will need it soon.
    let impressions = Source::new("impressions", Impression::decode).priority(Priority::Normal);
    let impressions = impressions.with_notices(Impression::into_notice);
    let impressions = job.read(impressions.lateness(lateness).steady());
    let clicks = job.read(Source::new("clicks", Click::decode).lateness(lateness).steady());
    let budgets = job.read(Source::new("budgets", Budget::decode));
    job.rejects().write(Sink::json("rejects"));

    // Rules 1 and 2: every click has exactly one outcome.
    job.pace(["impressions", "clicks"], attribution, pace_above.as_u64());
    let (impressions, shown) = impressions.branch(Activity::of_impression);
    let (billable, unbilled) = impressions
        .key_by(|impression| impression.impression_id.clone())
        .already_partitioned()
        .connect(clicks.key_by(|click| click.impression_id.clone()).already_partitioned())
        .process(|state| Join::new(state, millis(attribution)))
        .split();
    unbilled.write(Sink::json("unbilled").keyed_by(|it: &Unbilled| it.impression_id.clone()));

    // Rules 3 and 4: the ledger, and cutoffs. It waits for no shard but the one that has news.
    let (billable, charged) = billable.branch(Activity::of_charge);
    let (charges, cutoffs) = billable
        .map(Entry::Click)
        .merge(budgets.map(Entry::Budget))
        .key_by(Entry::advertiser)
        .ahead()
        .scan("accounts", Account::post)
        .split();
    charges.write(Sink::json("charges").keyed_by(|it: &Charge| it.advertiser.clone()));
    cutoffs.write(Sink::json("cutoffs").keyed_by(|it: &Cutoff| it.advertiser.clone()));

    // Rule 5: windows.
    bids.map(Activity::of_bid)
        .merge(shown.flat_map(|it| it))
        .merge(charged)
        .key_by(|activity| activity.advertiser.clone())
        .tumbling(MINUTE)
        .merging_late_events()
        .aggregate("spend", |sum: &mut Counts, activity| sum.add(&activity.counts), Counts::add)
        .map(Spend::of)
        .write(Sink::json("spend").keyed_by(|it: &Spend| it.advertiser.clone()));
}
