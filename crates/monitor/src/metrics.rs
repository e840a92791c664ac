//! One answer to `/metrics`, in the OpenMetrics text format that Prometheus reads.

use std::fmt;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tagline_log::{Traffic, Volume};

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What tells one series of a metric from the others.
pub type Labels = Vec<(&'static str, String)>;

/// The value of one series of a histogram.
#[derive(Clone, Debug)]
pub struct Distribution {
    /// The sum of all observations.
    pub sum: f64,
    /// Each bucket's upper bound, and how many fell in it alone. The last is infinite.
    pub buckets: Vec<(f64, u64)>,
}

impl Distribution {
    /// Times, in seconds. There is a count for each bound, and one for the rest.
    pub fn of_times(bounds_ms: &[u32], counts: &[u64], sum_us: u64) -> Self {
        let bounds = bounds_ms.iter().map(|&ms| f64::from(ms) / 1e3).chain([f64::INFINITY]);
        Self { sum: sum_us as f64 / 1e6, buckets: bounds.zip(counts.iter().copied()).collect() }
    }
}

#[derive(Debug)]
enum Value {
    Gauge(f64),
    Counter(u64),
    Histogram(Distribution),
}

#[derive(Debug)]
struct Family {
    name: &'static str,
    help: &'static str,
    kind: MetricType,
    series: Vec<(Labels, Value)>,
}

/// A page of metrics. Their names get `tagline_` in front, and counters' get `_total` behind.
#[derive(Debug, Default)]
pub struct Metrics {
    families: Vec<Family>,
}

impl Metrics {
    /// A page with what every process shows: its use of the network, and what its log lost.
    pub fn of_this_process() -> Self {
        let Traffic { connections, evicted, too_slow, sent, received } = Traffic::of_this_process();
        let both_ways = |of: fn(Volume) -> u64| {
            [("sent", sent), ("received", received)]
                .map(|(way, volume)| (vec![("direction", way.into())], of(volume)))
        };
        let (mut page, open) = (Self::default(), [(Labels::new(), connections as f64)]);
        page.gauge("network_connections", "Connections that speak the log's protocol", open);
        page.counter("network_messages", "Messages on them", both_ways(|it| it.messages));
        page.counter("network_bytes", "Bytes in those messages", both_ways(|it| it.bytes));
        let relayed = Traffic::relayed().into_iter();
        let relayed = relayed.map(|(to, count)| (vec![("to", to.to_string())], count as f64));
        page.gauge("relayed_connections", "Connections passed on around a cut link", relayed);
        let closed = [("idle", evicted), ("slow", too_slow)]
            .map(|(reason, count)| (vec![("reason", reason.into())], count));
        page.counter("connections_evicted", "Clients closed to make room for others", closed);
        let dropped = [(Labels::new(), crate::stderr::dropped_lines())];
        page.counter("log_lines_dropped", "Lines that standard error did not take", dropped);
        page
    }

    /// Adds a metric that can go down.
    pub fn gauge(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Labels, f64)>,
    ) {
        let series = series.into_iter().map(|(labels, it)| (labels, Value::Gauge(it))).collect();
        self.families.push(Family { name, help, kind: MetricType::Gauge, series });
    }

    /// Adds a metric that only rises, or starts again from zero.
    pub fn counter(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Labels, u64)>,
    ) {
        let series = series.into_iter().map(|(labels, it)| (labels, Value::Counter(it))).collect();
        self.families.push(Family { name, help, kind: MetricType::Counter, series });
    }

    /// Adds a histogram.
    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        series: impl IntoIterator<Item = (Labels, Distribution)>,
    ) {
        let series = series.into_iter().map(|it| (it.0, Value::Histogram(it.1))).collect();
        self.families.push(Family { name, help, kind: MetricType::Histogram, series });
    }

    pub(crate) fn into_text(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("tagline"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("strings grow");
        page
    }
}

impl Collector for Metrics {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for Family { name, help, kind, series } in &self.families {
            let mut family = page.encode_descriptor(name, help, None, *kind)?;
            for (labels, value) in series {
                match labels.is_empty() {
                    true => value.encode(&mut family)?,
                    false => value.encode(&mut family.encode_family(labels)?)?,
                }
            }
        }
        Ok(())
    }
}

impl Value {
    fn encode(&self, series: &mut MetricEncoder) -> fmt::Result {
        match self {
            Self::Gauge(value) => series.encode_gauge(value),
            Self::Counter(value) => series.encode_counter::<NoLabelSet, _, u64>(value, None),
            Self::Histogram(Distribution { sum, buckets }) => {
                let count = buckets.iter().map(|bucket| bucket.1).sum();
                series.encode_histogram::<NoLabelSet>(*sum, count, buckets, None)
            }
        }
    }
}

impl IntoResponse for Metrics {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, FORMAT)], self.into_text()).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_break_out_of_its_label() {
        let mut metrics = Metrics::default();
        metrics.counter("things", "Things", [(vec![("job", "a\"} 1\nb\\".into())], 7)]);
        assert!(metrics.into_text().contains(r#"tagline_things_total{job="a\"} 1\nb\\"} 7"#));
    }

    #[test]
    fn a_histogram_adds_its_buckets_up() {
        let mut metrics = Metrics::default();
        let waits = Distribution { sum: 9.0, buckets: vec![(1.0, 2), (f64::INFINITY, 3)] };
        metrics.histogram("wait_seconds", "Waits", [(Labels::new(), waits)]);
        assert!(metrics.into_text().contains(r#"tagline_wait_seconds_bucket{le="+Inf"} 5"#));
    }
}
