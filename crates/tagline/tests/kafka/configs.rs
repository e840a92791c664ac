//! A topic's settings: changing them, and whom they bind.

use kafka_protocol::ResponseError::InvalidConfig;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::DescribeConfigsResourceResult;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{
    AlterConfigsRequest, DescribeConfigsRequest, IncrementalAlterConfigsRequest,
    alter_configs_request,
};
use serde_json::{Value, json};
use tagline_log::{Client, ReadSpec};

use crate::harness::{Cluster, persist, until};
use crate::wire::*;

pub fn set(wire: &mut Wire, name: &'static str, value: impl ToString) {
    set_for(wire, TOPIC, name, value);
}

pub fn set_for(wire: &mut Wire, topic: &'static str, name: &'static str, value: impl ToString) {
    let config = AlterableConfig::default()
        .with_name(name.into())
        .with_value(Some(value.to_string().into()));
    let resource = AlterConfigsResource::default()
        .with_resource_type(2)
        .with_resource_name(topic.into())
        .with_configs(vec![config]);
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
    wire.send_frame(&encode(0, &request).unwrap()).unwrap();
    let response = wire.receive_version::<IncrementalAlterConfigsRequest>(0).unwrap();
    assert_eq!(response.responses[0].error_code, 0);
}

/// Gives the topic these settings and no others, and gives the names of those that it then has.
fn replace(wire: &mut Wire, settings: &[(&'static str, &'static str)]) -> Outcome<Vec<String>> {
    let configs = settings.iter().map(|&(name, value)| {
        alter_configs_request::AlterableConfig::default()
            .with_name(name.into())
            .with_value(Some(value.into()))
    });
    let resource = alter_configs_request::AlterConfigsResource::default()
        .with_resource_type(2)
        .with_resource_name(TOPIC.into())
        .with_configs(configs.collect());
    let request = AlterConfigsRequest::default().with_resources(vec![resource]);
    wire.send_frame(&encode(0, &request).unwrap()).unwrap();
    outcome(wire.receive_version::<AlterConfigsRequest>(0).unwrap().responses[0].error_code, ())?;

    let own = describe(wire, 1)?.into_iter().filter(|it| it.config_source == 1);
    Ok(own.map(|it| it.name.to_string()).collect())
}

fn describe(wire: &mut Wire, version: i16) -> Outcome<Vec<DescribeConfigsResourceResult>> {
    let resource =
        DescribeConfigsResource::default().with_resource_type(2).with_resource_name(TOPIC.into());
    let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
    wire.send_frame(&encode(version, &request).unwrap()).unwrap();
    let result = wire.receive_version::<DescribeConfigsRequest>(version).unwrap().results.remove(0);
    outcome(result.error_code, result.configs)
}

#[test]
fn the_older_call_resets_what_it_does_not_name_and_no_limit_is_taken_that_would_be_ignored() {
    let cluster = Cluster::start(&[]);
    let wire = &mut cluster.leader();
    let (size, age, compact) = (
        ("retention.topic.bytes", "1000"),
        ("retention.ms", "9000"),
        ("cleanup.policy", "compact"),
    );
    until(|| Ok(replace(wire, &[age, size])? == [age.0, size.0]));
    assert_eq!(replace(wire, &[size, compact]), Err(InvalidConfig));
    until(|| Ok(replace(wire, &[compact])? == [compact.0]));
    assert_eq!(replace(wire, &[size]), Err(InvalidConfig));
}

/// Tools that keep topics as code compare only a topic's own settings with their files.
#[test]
fn a_setting_that_equals_its_default_is_the_topics_own_until_it_is_reset() {
    let cluster = Cluster::start(&[]);
    let wire = &mut cluster.leader();
    let settings = [
        ("retention.ms", "604800000"),
        ("retention.bytes", "-1"),
        ("cleanup.policy", "delete"),
        ("message.timestamp.type", "CreateTime"),
        ("min.insync.replicas", "2"),
    ];
    until(|| Ok(replace(wire, &settings)? == settings.map(|it| it.0)));

    cluster.cli().run(&["stream", "alter", TOPIC, "--retention", "1h"]).unwrap();
    let described = persist(|| describe(wire, 3));
    let of = |name: &str| {
        let setting = described.iter().find(|it| &*it.name == name).unwrap();
        (setting.value.as_deref().unwrap(), setting.config_source, setting.config_type)
    };
    let (own, default, int, long, list) = (1, 5, 3, 5, 7);
    assert_eq!(of("retention.ms"), ("3600000", own, long));
    assert_eq!(of("cleanup.policy"), ("delete", own, list));
    assert_eq!(of("segment.bytes"), ("1073741824", default, int));

    until(|| Ok(replace(wire, &[])?.is_empty()));
}

#[test]
fn settings_that_are_changed_at_once_through_different_nodes_all_stay() {
    let cluster = Cluster::start(&[]);
    let names = ["retention.ms", "retention.bytes", "retention.topic.bytes", "max.message.bytes"];
    let mut wires = [0, 1, 2, 0].map(|node| cluster.connect(node));
    for round in 1000..1015 {
        std::thread::scope(|scope| {
            for (wire, name) in wires.iter_mut().zip(names) {
                scope.spawn(move || set(wire, name, round));
            }
        });
        let listed = cluster.cli().run(&["stream", "list", "--json"]).unwrap();
        let retention = json!({"ms": round, "partition_bytes": round, "stream_bytes": round});
        assert_eq!(serde_json::from_str::<Value>(&listed).unwrap()[0]["retention"], retention);
    }
}

#[tokio::test]
async fn the_command_line_keeps_to_a_lowered_limit_on_batches() {
    let cluster = Cluster::start(&[]);
    set(&mut cluster.leader(), "max.message.bytes", 1000);
    let write =
        |records: &[&str]| cluster.cli().run(&[&["stream", "write", TOPIC], records].concat());
    // Alone in a batch, a record takes 70 bytes more than its value.
    let [small, largest, too_large] = [100, 930, 931].map(|len| "x".repeat(len));
    let mut records = vec![small.as_str(); 50];
    records.push(&largest);
    write(&records).unwrap();

    let complaint = write(&["before", &too_large, "after"]).unwrap_err().to_string();
    assert!(
        complaint.contains("record 2 ") && complaint.contains("max.message.bytes"),
        "{complaint}"
    );
    records.push("before");
    assert_eq!(cluster.read_all(), rows(0, &records));

    let client = Client::connect(cluster.local.address()).await.unwrap();
    let catalog = tagline_metadata::Admin::new(client.clone()).catalog().await.unwrap();
    let mut reader = client.reader(ReadSpec::new(Vec::from_iter(catalog.streams[TOPIC].tags())));
    let mut count = 0;
    while count < records.len() {
        for slice in &reader.next().await.unwrap().unwrap().slices {
            assert!(slice.data.len() <= 1000, "a batch takes {} bytes", slice.data.len());
            count += slice.mark.count as usize;
        }
    }
}

/// Kafka's own `kafka-topics --under-min-isr-partitions` throws if this setting is missing.
#[test]
fn a_majority_is_reported_as_the_least_number_of_replicas_in_sync() {
    let cluster = Cluster::start(&[]);
    let mut wire = cluster.leader();
    set(&mut wire, "min.insync.replicas", 1);
    let resource = DescribeConfigsResource::default()
        .with_resource_type(2)
        .with_resource_name(TOPIC.into())
        .with_configuration_keys(Some(vec!["min.insync.replicas".into()]));
    let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
    wire.send_frame(&encode(1, &request).unwrap()).unwrap();
    let response = wire.receive_version::<DescribeConfigsRequest>(1).unwrap();
    let values = response.results[0].configs.iter().map(|it| it.value.as_deref());
    assert_eq!(Vec::from_iter(values), [Some("2")]);
}
