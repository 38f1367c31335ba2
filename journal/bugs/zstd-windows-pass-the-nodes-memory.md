# Files of `zstd --long` took memory that nothing counted

**Found by** an independent test of the clients.

**How it showed.** Three such files at once took a node of 512m to about 800 MiB.

**Cause.** Each decoder allocated a window of up to 128 MiB, and only xz announced its dictionary.

**Fix.** A frame announces a window of over 8 MiB, so such loads take turns.

**Test.** `AnnouncedMemoryTest`.

**Cost.** A heap of under 256 MiB refuses the largest window with a named limit. The window lies beside the heap, so one of them can still take a small node past its `--memory`.

The first fix announced the whole window at once, and so refused a piped file of 29 bytes. Now only the filled part counts.

The limit stays. A node of 512m refuses a table of 150 MB from `zstd --long` once 119 MiB of the window are filled. The decoder really holds that memory, and any later byte may refer to all of it, so a node cannot admit it without passing its `--memory`.

**Still open** (`AnnouncedMemoryTest.anAnnouncedWindowLiesOnTheHeap`, expected to fail). The window is reserved from the heap's budget, but the JVM does not give that part of its heap back.
The library allocates the window itself, in native code. A fix needs a decoder that works on the heap, or 128 MiB less heap on every node. Neither was built: aircompressor's decoder works on the heap, but its version 2.0.3 limits a window to 8 MiB.
