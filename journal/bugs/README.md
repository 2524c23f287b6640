# Bugs

A file for each: who found it, how it showed, its cause, the fix with the attempts that failed, its test and its cost. The list is in order of id.

