apiVersion: v2
name: evenmatch
description: A cluster that matches records
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.30.0-0"
