# Where the time goes at full size

**Question.** With 600 nodes and 40,000 volumes on separate machines, under the fleet load up to and beyond
saturation: how far is walbd from the bare network, which machines are busy with what, and why are the last
hosts last? One machine cannot answer it, because 600 nodes leave it no cores for a load. A trial of the
scripts on nine machines comes first.
