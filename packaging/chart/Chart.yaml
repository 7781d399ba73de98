apiVersion: v2
name: harbourline-participant
description: One replica of a member's Harbourline node
version: 0.1.0
appVersion: "0.1.0"
