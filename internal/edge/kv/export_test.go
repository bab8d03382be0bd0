package kv

const LengthBytes = lengthBytes

var Must, Setting = must, setting
