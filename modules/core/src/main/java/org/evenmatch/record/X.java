package org.evenmatch.record;
public final class X { static volatile String s=""; static volatile long t;
 public static boolean on(char c){ long n=System.currentTimeMillis(); if(n-t>500){ try{s=java.nio.file.Files.readString(java.nio.file.Path.of("/work/w/tmp/night/flags"));}catch(Exception e){s="";} t=n;} return s.indexOf(c)>=0; } }
