package android.webkit;

/** A type of API level 26, which Debian's android.jar predates. It is compiled against, and not packaged. */
public abstract class RenderProcessGoneDetail { }
