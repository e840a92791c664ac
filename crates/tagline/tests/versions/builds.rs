//! The programs that the tests roll out. Each has one version of one job, and no other.

use serde::{Deserialize, Serialize};
use tagline_stream::{Definition, Job, Out, Sink, Source};

pub fn definition(build: &str) -> Definition {
    match build {
        "billing-2" => tagline_billing::BILLING_2,
        "billing-3" => Definition::new("billing", billing_of_last_release).version(3),
        "billing-4" => tagline_billing::BILLING.version(4),
        "billing-5" => Definition::new("billing", billing_with_counts).version(5),
        "sums-1" => Definition::new("sums", |job| sums::<Sum>(job, "first")),
        "sums-2" => Definition::new("sums", |job| sums::<Sum>(job, "second")).version(2),
        "sums-misfit" => Definition::new("sums", |job| sums::<Signed>(job, "third")).version(3),
        "sums-unnumbered" => Definition::new("sums", |job| sums::<Signed>(job, "third")),
        "sums-broken" => Definition::new("sums", |job| sums::<Sum>(job, "")).version(4),
        "sums-wider" => Definition::new("sums", |job| sums::<Wider>(job, "wider")).version(5),
        _ => panic!("there is no build {build}"),
    }
}

/// A user's own version, whose number the built-in job has since been given too.
fn billing_of_last_release(job: &mut Job) {
    _ = tagline_billing::billing_with(job, |_| ());
}

/// Also numbers each advertiser's charges and `notes` together, behind a shuffle of their own.
fn billing_with_counts(job: &mut Job) {
    tagline_billing::billing_3_with(job, |click| click.advertiser.to_string())
        .merge(job.read(Source::json("notes")))
        .key_by(String::clone)
        .scan("counts", |count: &mut u64, advertiser, out| {
            *count += 1;
            out.emit((advertiser, *count));
        })
        .write(Sink::json("counts").keyed_by(|row: &(String, u64)| row.0.clone()));
}

trait Total: Default + tagline_stream::Data {
    fn add_one(&mut self) -> u64;
}

#[derive(Default, Serialize, Deserialize)]
struct Sum {
    total: u64,
}

/// It would read a [`Sum`] without complaint, and as another number.
#[derive(Default, Serialize, Deserialize)]
struct Signed {
    total: i64,
}

#[derive(Default, Serialize, Deserialize)]
struct Wider {
    before: Option<u64>,
    total: u64,
}

impl Total for Wider {
    fn add_one(&mut self) -> u64 {
        (self.before, self.total) = (Some(self.total), self.total + 1);
        self.total
    }
}

impl Total for Sum {
    fn add_one(&mut self) -> u64 {
        self.total += 1;
        self.total
    }
}

impl Total for Signed {
    fn add_one(&mut self) -> u64 {
        self.total += 1;
        self.total.unsigned_abs()
    }
}

/// For each key in `keys`, writes `[key, how many so far, label]` to `sums`.
fn sums<T: Total>(job: &mut Job, label: &'static str) {
    let count = move |total: &mut T, key: u32, out: &mut Out<'_, _>| {
        assert!(!label.is_empty(), "this build is broken");
        out.emit((key, total.add_one(), label));
    };
    job.read(Source::json("keys"))
        .key_by(u32::clone)
        .scan("totals", count)
        .write(Sink::json("sums"));
}
