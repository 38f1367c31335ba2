# A job file failed if an emoji was its 1,025th character

**Found by** an independent test of release 0.4.0.

**How it showed.** The command ended in `IndexOutOfBoundsException`. An escape beyond Unicode gave status 500.

**Cause.** SnakeYAML Engine reads past its buffer when that ends in half a surrogate pair.

**Fix.** The buffer holds the whole text, for job files, connection files and nodes' settings. The escape is a mistake with its line.

**Test.** `YamlTreeTest`.
