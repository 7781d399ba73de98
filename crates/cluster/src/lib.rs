//! A consortium's keys and configuration, and a whole cluster on one machine.
