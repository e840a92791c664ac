"""Billing, SQL jobs, compacted topics, lookups and Postgres sinks in one cluster, under faults and an operator's commands at once."""
